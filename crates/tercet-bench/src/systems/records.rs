//! Calls and transfers as length-prefixed records on one ordered byte stream, for the systems without an RPC layer.

use std::{
    fs::File,
    io::{Read, Write},
    ops::Range,
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{mpsc, oneshot},
    task::spawn_local,
};

use super::{
    Operation, SMALL_CALL_BYTES, System,
    cipher::{Cipher, OVERHEAD_BYTES},
};
use crate::{files, pattern};

/// The header is a record kind in 8 bits and a record length in 24 bits.
const HEADER_BYTES: usize = 4;
const CHUNK_BUFFER_BYTES: usize = pattern::CHUNK_BYTES + OVERHEAD_BYTES + 2 * HEADER_BYTES;
const MIN_BUFFER_BYTES: usize = 512;
/// A read buffer doubles up to this size while reads fill it. Only a larger record grows it further.
const BATCH_BUFFER_BYTES: usize = 16 * 1024;
const KIND_DATA: u8 = 0;
const KIND_UPLOAD: u8 = 1;
const KIND_DOWNLOAD: u8 = 2;

/// An operation and its call ID.
type Request = (Operation, u64);

/// The sending half of a byte stream.
pub trait Sink: AsyncWrite + Unpin {
    /// A transport that can take ownership of `chunk` overrides this to avoid a copy.
    async fn send_chunk(&mut self, chunk: Bytes) -> Result<()> {
        Ok(self.write_all(&chunk).await?)
    }
}

pub struct Connection<R, W> {
    reader: Reader<R>,
    writer: Writer<W>,
}

impl<R: AsyncRead + Unpin, W: Sink> Connection<R, W> {
    /// For a transport that encrypts by itself.
    pub fn new(source: R, sink: W) -> Self {
        Self::with_buffers(source, sink, MIN_BUFFER_BYTES)
    }

    /// Encrypts each record with AES-GCM.
    pub fn with_cipher(source: R, sink: W) -> Result<Self> {
        let mut connection = Self::with_buffers(source, sink, CHUNK_BUFFER_BYTES);
        connection.reader.cipher = Some(Cipher::new()?);
        connection.writer.cipher = Some(Cipher::new()?);
        Ok(connection)
    }

    fn with_buffers(source: R, sink: W, buffer_bytes: usize) -> Self {
        Self {
            reader: Reader { source, cipher: None, buffer: vec![0; buffer_bytes], unread: 0..0 },
            writer: Writer { sink, cipher: None, buffer: vec![0; buffer_bytes], filled_count: 0 },
        }
    }

    /// Answers requests until the stream fails. The replies to requests that arrived together take one write.
    pub async fn serve_requests(self) -> Result<()> {
        let Self { mut reader, mut writer } = self;
        loop {
            match reader.read_record().await? {
                (KIND_DATA, data) => writer.queue_record(KIND_DATA, data)?,
                (KIND_UPLOAD, length) => {
                    let byte_count = decode_length(length)?;
                    let received_count = reader.read_stream(byte_count).await?;
                    writer.queue_record(KIND_DATA, &received_count.to_le_bytes())?;
                }
                (KIND_DOWNLOAD, length) => writer.write_stream(decode_length(length)?).await?,
                (kind, _) => bail!("unknown record kind {kind}"),
            }
            if reader.count_required_bytes() > reader.unread.len() {
                writer.flush().await?;
            }
        }
    }

    /// Sends all `requests`, and then checks their replies.
    pub async fn execute_batch(&mut self, system: System, requests: &[Request]) -> Result<()> {
        for &(operation, call_id) in requests {
            self.queue_request(system, operation, call_id).await?;
        }
        self.writer.flush().await?;
        for &(operation, call_id) in requests {
            self.check_reply(system, operation, call_id).await?;
        }
        Ok(())
    }

    async fn queue_request(&mut self, system: System, operation: Operation, call_id: u64) -> Result<()> {
        let writer = &mut self.writer;
        match operation {
            Operation::Upload { byte_count } => {
                writer.queue_record(KIND_UPLOAD, &byte_count.to_le_bytes())?;
                writer.write_stream(byte_count).await
            }
            Operation::UploadFile { byte_count } => {
                writer.queue_record(KIND_UPLOAD, &byte_count.to_le_bytes())?;
                writer.flush().await?;
                let (mut file, mut buffer) = (File::open(files::get_path())?, vec![0; pattern::CHUNK_BYTES]);
                while let length @ 1.. = file.read(&mut buffer)? {
                    writer.queue_record(KIND_DATA, &buffer[..length])?;
                    writer.flush().await?;
                }
                Ok(())
            }
            Operation::Download { byte_count } | Operation::SaveDownload { byte_count } => {
                writer.queue_record(KIND_DOWNLOAD, &byte_count.to_le_bytes())
            }
            Operation::SlowUpload => {
                writer.queue_record(KIND_UPLOAD, &u64::MAX.to_le_bytes())?;
                writer.flush().await?;
                let mut chunks = std::pin::pin!(pattern::generate_slow_stream());
                while let Some(chunk) = chunks.next().await {
                    writer.write_chunk(chunk).await?;
                }
                Ok(())
            }
            Operation::SlowDownload => writer.queue_record(KIND_DOWNLOAD, &u64::MAX.to_le_bytes()),
            _ => writer.queue_record(KIND_DATA, &pattern::get_payload(call_id, count_echo_bytes(system, operation)?)),
        }
    }

    async fn check_reply(&mut self, system: System, operation: Operation, call_id: u64) -> Result<()> {
        let reader = &mut self.reader;
        match operation {
            Operation::SaveDownload { byte_count } => {
                let (mut file, mut offset) = (File::create(files::get_path())?, 0);
                while offset < byte_count {
                    let (_, chunk) = reader.read_record().await?;
                    file.write_all(chunk)?;
                    offset += chunk.len() as u64;
                }
                Ok(file.sync_all()?)
            }
            Operation::Upload { byte_count } | Operation::UploadFile { byte_count } => {
                pattern::check_length(decode_length(reader.read_record().await?.1)?, byte_count)
            }
            Operation::Download { byte_count } => {
                pattern::check_length(reader.read_stream(byte_count).await?, byte_count)
            }
            Operation::SlowDownload => {
                let chunks = stream::try_unfold(reader, async |reader| {
                    anyhow::Ok(Some((reader.read_record().await?.1.to_vec().into(), reader)))
                });
                pattern::check_slow_stream(chunks).await
            }
            _ => {
                let reply = reader.read_record().await?.1;
                pattern::check_echo(call_id, count_echo_bytes(system, operation)?, async |_| Ok(reply)).await
            }
        }
    }
}

/// A client whose concurrent calls share a connection. Each call is a record, and those that wait take one write.
pub struct Pipeline(mpsc::UnboundedSender<(Request, oneshot::Sender<Result<()>>)>);

impl Pipeline {
    pub fn spawn(
        system: System,
        mut connection: Connection<impl AsyncRead + Unpin + 'static, impl Sink + 'static>,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(_, oneshot::Sender<_>)>();
        spawn_local(async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, usize::MAX).await > 0 {
                let (requests, callers): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let result = connection.execute_batch(system, &requests).await;
                for caller in callers {
                    _ = caller.send(result.as_ref().copied().map_err(|error| anyhow::anyhow!("{error:#}")));
                }
            }
        });
        Self(sender)
    }

    pub async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        ensure!(self.0.send(((operation, call_id), sender)).is_ok(), "the connection's task has ended");
        receiver.await?
    }
}

struct Reader<R> {
    source: R,
    cipher: Option<Cipher>,
    buffer: Vec<u8>,
    /// The part of `buffer` that was read beyond the previous record.
    unread: Range<usize>,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    /// Returns the kind and the plaintext of the next record.
    async fn read_record(&mut self) -> Result<(u8, &[u8])> {
        while self.unread.len() < self.count_required_bytes() {
            self.fill_buffer().await?;
        }
        let (start, length) = (self.unread.start, self.count_required_bytes());
        self.unread.start += length;
        let (header, body) = self.buffer[start..][..length].split_at_mut(HEADER_BYTES);
        match &self.cipher {
            Some(cipher) => Ok((header[0], cipher.open_record(body)?)),
            None => Ok((header[0], body)),
        }
    }

    /// Returns the size of the next record with its header, or the size of the header while that is incomplete.
    fn count_required_bytes(&self) -> usize {
        let header = self.buffer[self.unread.clone()].first_chunk();
        HEADER_BYTES + header.map_or(0, |header| u32::from_le_bytes(*header) >> 8) as usize
    }

    async fn fill_buffer(&mut self) -> Result<()> {
        let mut buffer_bytes = self.count_required_bytes() + HEADER_BYTES;
        if self.unread.end == self.buffer.len() {
            buffer_bytes = buffer_bytes.max(BATCH_BUFFER_BYTES.min(2 * self.buffer.len()));
        }
        self.buffer.resize(buffer_bytes.max(self.buffer.len()), 0);
        if self.unread.start > 0 {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        let read_count = self.source.read(&mut self.buffer[self.unread.end..]).await?;
        ensure!(read_count > 0, "the peer closed the connection");
        self.unread.end += read_count;
        pattern::add_received_bytes(read_count);
        Ok(())
    }

    async fn read_stream(&mut self, byte_count: u64) -> Result<u64> {
        let mut offset = 0;
        while offset < byte_count {
            offset = pattern::check_chunk(offset, self.read_record().await?.1)?;
        }
        Ok(offset)
    }
}

struct Writer<W> {
    sink: W,
    cipher: Option<Cipher>,
    buffer: Vec<u8>,
    filled_count: usize,
}

impl<W: Sink> Writer<W> {
    fn queue_record(&mut self, kind: u8, plaintext: &[u8]) -> Result<()> {
        let length = plaintext.len() + if self.cipher.is_some() { OVERHEAD_BYTES } else { 0 };
        self.queue_header(kind, length);
        let range = self.extend_buffer(length);
        match &self.cipher {
            Some(cipher) => _ = cipher.seal_record(plaintext, &mut self.buffer[range])?,
            None => self.buffer[range].copy_from_slice(plaintext),
        }
        Ok(())
    }

    fn queue_header(&mut self, kind: u8, length: usize) {
        let range = self.extend_buffer(HEADER_BYTES);
        self.buffer[range].copy_from_slice(&((length as u32) << 8 | u32::from(kind)).to_le_bytes());
    }

    /// Adds `byte_count` bytes to the filled part of the buffer, and returns their range.
    fn extend_buffer(&mut self, byte_count: usize) -> Range<usize> {
        self.filled_count += byte_count;
        self.buffer.resize(self.filled_count.max(self.buffer.len()), 0);
        self.filled_count - byte_count..self.filled_count
    }

    async fn flush(&mut self) -> Result<()> {
        self.sink.write_all(&self.buffer[..std::mem::take(&mut self.filled_count)]).await?;
        Ok(self.sink.flush().await?)
    }

    /// Writes `chunk` as one record, without copying its plaintext.
    async fn write_chunk(&mut self, chunk: Bytes) -> Result<()> {
        if self.cipher.is_some() {
            self.queue_record(KIND_DATA, &chunk)?;
            return self.flush().await;
        }
        self.queue_header(KIND_DATA, chunk.len());
        self.flush().await?;
        self.sink.send_chunk(chunk).await
    }

    async fn write_stream(&mut self, byte_count: u64) -> Result<()> {
        self.flush().await?;
        for offset in pattern::list_offsets(byte_count) {
            self.write_chunk(pattern::get_chunk(offset, byte_count)).await?;
        }
        Ok(())
    }
}

fn count_echo_bytes(system: System, operation: Operation) -> Result<usize> {
    match operation {
        Operation::Echo { byte_count } => Ok(byte_count),
        Operation::EchoBatch { count } => Ok(count * SMALL_CALL_BYTES),
        _ => Err(operation.reject(system)),
    }
}

fn decode_length(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from_le_bytes(bytes.try_into()?))
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, ReadHalf, WriteHalf, duplex, split};

    use super::*;

    type TestConnection = Connection<ReadHalf<DuplexStream>, WriteHalf<DuplexStream>>;

    impl Sink for WriteHalf<DuplexStream> {}

    fn create_pair(has_cipher: bool) -> [TestConnection; 2] {
        <[_; 2]>::from(duplex(10_007)).map(split).map(|(source, sink)| {
            if has_cipher { Connection::with_cipher(source, sink).unwrap() } else { Connection::new(source, sink) }
        })
    }

    #[tokio::test]
    async fn completes_batches_and_transfers() {
        let byte_count = 2 * pattern::CHUNK_BYTES as u64 + 17;
        for has_cipher in [false, true] {
            let [mut client, host] = create_pair(has_cipher);
            let run_client = async {
                let calls = Vec::from_iter((0..64).map(|call_id| (Operation::SMALL_CALL, call_id)));
                client.execute_batch(System::TcpFloor, &calls).await?;
                client.execute_batch(System::TcpFloor, &[(Operation::Upload { byte_count }, 0)]).await?;
                client.execute_batch(System::TcpFloor, &[(Operation::Download { byte_count }, 0)]).await
            };
            tokio::select! {
                result = run_client => result.unwrap(),
                result = host.serve_requests() => panic!("the host ended with {result:?}"),
            }
        }
    }

    #[tokio::test]
    async fn pipeline_reports_an_incorrect_reply() {
        let [client, mut host] = create_pair(false);
        host.writer.write_chunk(pattern::get_payload(2, SMALL_CALL_BYTES)).await.unwrap();
        let call = async { Pipeline::spawn(System::Quinn, client).execute(Operation::SMALL_CALL, 1).await };
        let error = tokio::task::LocalSet::new().run_until(call).await.unwrap_err();
        assert_eq!(error.to_string(), "the reply to call 1 differs from its request");
    }
}

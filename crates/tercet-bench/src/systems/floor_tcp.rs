//! The floor for batches and streams: AES-GCM records on TCP, with no copy in user space, no dispatch and no handshake.

use std::net::SocketAddr;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Mutex,
};

use super::{
    Client, Operation, SMALL_CALL_BYTES, System,
    cipher::{Cipher, OVERHEAD_BYTES},
    connect_tcp,
};
use crate::pattern;

/// The header is a record kind in 8 bits and a record length in 24 bits.
const HEADER_BYTES: usize = 4;
const BUFFER_BYTES: usize = pattern::CHUNK_BYTES + OVERHEAD_BYTES + 2 * HEADER_BYTES;
const KIND_DATA: u8 = 0;
const KIND_UPLOAD: u8 = 1;
const KIND_DOWNLOAD: u8 = 2;

pub struct TcpClient(Mutex<(Reader, Writer)>);

pub async fn serve_connection(stream: TcpStream) -> Result<()> {
    let (mut reader, mut writer) = split_stream(stream)?;
    loop {
        match reader.read_record().await? {
            (KIND_DATA, data) => writer.write_record(KIND_DATA, data).await?,
            (KIND_UPLOAD, length) => {
                let byte_count = decode_length(length)?;
                let received_count = reader.read_stream(byte_count).await?;
                writer.write_record(KIND_DATA, &received_count.to_le_bytes()).await?;
            }
            (KIND_DOWNLOAD, length) => writer.write_stream(decode_length(length)?).await?,
            (kind, _) => bail!("unknown record kind {kind}"),
        }
    }
}

impl Client for TcpClient {
    type Ticket = SocketAddr;

    async fn connect(address: SocketAddr) -> Result<Self> {
        Ok(Self(split_stream(connect_tcp(address).await?)?.into()))
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        let (reader, writer) = &mut *self.0.lock().await;
        let echo = async |data: bytes::Bytes| {
            writer.write_record(KIND_DATA, &data).await?;
            Ok(reader.read_record().await?.1.to_vec())
        };
        match operation {
            Operation::Echo { byte_count } => pattern::check_echo(call_id, byte_count, echo).await,
            Operation::EchoBatch { count } => pattern::check_echo(call_id, count * SMALL_CALL_BYTES, echo).await,
            Operation::Upload { byte_count } => {
                writer.write_record(KIND_UPLOAD, &byte_count.to_le_bytes()).await?;
                writer.write_stream(byte_count).await?;
                pattern::check_length(decode_length(reader.read_record().await?.1)?, byte_count)
            }
            Operation::Download { byte_count } => {
                writer.write_record(KIND_DOWNLOAD, &byte_count.to_le_bytes()).await?;
                pattern::check_length(reader.read_stream(byte_count).await?, byte_count)
            }
            Operation::SlowUpload => {
                writer.write_record(KIND_UPLOAD, &u64::MAX.to_le_bytes()).await?;
                let mut chunks = std::pin::pin!(pattern::generate_slow_stream());
                while let Some(chunk) = chunks.next().await {
                    writer.write_record(KIND_DATA, &chunk).await?;
                }
                Ok(())
            }
            Operation::SlowDownload => {
                writer.write_record(KIND_DOWNLOAD, &u64::MAX.to_le_bytes()).await?;
                let chunks = stream::try_unfold(reader, async |reader| {
                    anyhow::Ok(Some((reader.read_record().await?.1.to_vec().into(), reader)))
                });
                pattern::check_slow_stream(chunks).await
            }
            _ => Err(operation.reject(System::TcpFloor)),
        }
    }
}

struct Reader {
    socket: OwnedReadHalf,
    cipher: Cipher,
    buffer: Vec<u8>,
    /// The part of `buffer` that was read beyond the previous record.
    surplus: std::ops::Range<usize>,
}

impl Reader {
    /// Returns the kind and the plaintext of the next record.
    async fn read_record(&mut self) -> Result<(u8, &[u8])> {
        self.buffer.copy_within(self.surplus.clone(), 0);
        let filled_count = self.fill_buffer(self.surplus.len(), HEADER_BYTES).await?;
        let header = u32::from_le_bytes(self.buffer[..HEADER_BYTES].try_into()?);
        let end = HEADER_BYTES + (header >> 8) as usize;
        self.surplus = end..self.fill_buffer(filled_count, end).await?;
        Ok((header as u8, self.cipher.open_record(&mut self.buffer[HEADER_BYTES..end])?))
    }

    async fn fill_buffer(&mut self, mut filled_count: usize, required_count: usize) -> Result<usize> {
        while filled_count < required_count {
            let read_count = self.socket.read(&mut self.buffer[filled_count..]).await?;
            ensure!(read_count > 0, "the peer closed the connection");
            filled_count += read_count;
        }
        Ok(filled_count)
    }

    async fn read_stream(&mut self, byte_count: u64) -> Result<u64> {
        let mut offset = 0;
        while offset < byte_count {
            offset = pattern::check_chunk(offset, self.read_record().await?.1)?;
        }
        Ok(offset)
    }
}

struct Writer {
    socket: OwnedWriteHalf,
    cipher: Cipher,
    buffer: Vec<u8>,
}

impl Writer {
    async fn write_record(&mut self, kind: u8, plaintext: &[u8]) -> Result<()> {
        let length = self.cipher.seal_record(plaintext, &mut self.buffer[HEADER_BYTES..])?;
        self.buffer[..HEADER_BYTES].copy_from_slice(&((length as u32) << 8 | u32::from(kind)).to_le_bytes());
        Ok(self.socket.write_all(&self.buffer[..HEADER_BYTES + length]).await?)
    }

    async fn write_stream(&mut self, byte_count: u64) -> Result<()> {
        for offset in pattern::list_offsets(byte_count) {
            self.write_record(KIND_DATA, &pattern::get_chunk(offset, byte_count)).await?;
        }
        Ok(())
    }
}

fn split_stream(stream: TcpStream) -> Result<(Reader, Writer)> {
    let (reader, writer) = stream.into_split();
    Ok((
        Reader { socket: reader, cipher: Cipher::new()?, buffer: vec![0; BUFFER_BYTES], surplus: 0..0 },
        Writer { socket: writer, cipher: Cipher::new()?, buffer: vec![0; BUFFER_BYTES] },
    ))
}

fn decode_length(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from_le_bytes(bytes.try_into()?))
}

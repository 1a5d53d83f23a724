//! The demonstration's build: compiles a release of Lua on the cluster, links it there, and runs the result here.

use std::{
    cell::Cell,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, Instant},
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tercet::Bytes;
use tercet_build::{Client, Digest, Entry, EntryKind, HashFunction, Job, JobPath};
use tokio::{process::Command, sync::Notify};

/// The release, name and content of each source file.
const LUA_SOURCES: &[(&str, &str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/lua_sources.rs"));
const MAIN_SOURCE: (&str, &[u8]) = ("main.c", include_bytes!("../../../tercet-build/bazel/main.c"));
const TEST_PROGRAM: &str =
    "local a, b = 0, 1 for _ = 1, 30 do a, b = b, a + b end io.write(_VERSION, ': fib(30) = ', a)";
const COMMAND_TIMEOUT: Duration = Duration::from_mins(5);

/// Counts of finished jobs.
#[derive(Clone, Copy, Default)]
pub struct JobCounts {
    pub total: u32,
    /// Jobs that a scheduler took from one worker and gave to another.
    pub reassigned: u32,
    /// Jobs that finished after their scheduler was killed.
    pub survived: u32,
}

/// Builds Lua on a cluster. Its futures run on one thread.
pub struct Builder<'a> {
    client: Client,
    output_directory: &'a Path,
    counts: Cell<JobCounts>,
    job_finished: Notify,
}

impl<'a> Builder<'a> {
    pub fn new(client: Client, output_directory: &'a Path) -> Self {
        Self { client, output_directory, counts: Cell::default(), job_finished: Notify::new() }
    }

    pub fn counts(&self) -> JobCounts {
        self.counts.get()
    }

    /// Waits until the next job has finished.
    pub async fn wait_for_job(&self) {
        self.job_finished.notified().await;
    }

    /// Builds the interpreter of `version`, such as `5.4`, and checks what it prints.
    pub async fn build_lua(&self, version: &str) -> Result<()> {
        let (start, name) = (Instant::now(), format!("lua-{version}"));
        let files = LUA_SOURCES.iter().filter(|file| file.0.starts_with(&name)).map(|file| (file.1, file.2));
        let (sources, headers): (Vec<_>, Vec<_>) = files.chain([MAIN_SOURCE]).partition(|file| file.0.ends_with(".c"));
        let headers = try_join_all(headers.into_iter().map(|file| self.upload_file(file))).await?;
        let objects = try_join_all(sources.iter().map(|&file| self.compile_file(file, &headers))).await?;
        let object_names = Vec::from_iter(sources.iter().map(|file| format!("{}.o", file.0))).join(" ");
        let executable = self.run_compiler(&format!("{object_names} -lm"), objects, &name).await?;

        let (path, blob) = (self.output_directory.join(name), executable.blob().context("the output is not a file")?);
        fs::write(&path, self.client.download_bytes(blob.digest).await?)?;
        fs::set_permissions(&path, Permissions::from_mode(0o755))?;
        let output = Command::new(&path).arg(TEST_PROGRAM).output().await.context("cannot run the linked program")?;
        let (actual, expected) = (String::from_utf8_lossy(&output.stdout), format!("Lua {version}: fib(30) = 832040"));
        ensure!(actual == expected, "the linked program printed {actual:?}; expected {expected:?}");
        println!(
            "  => Compiled {} files in {:.1?}. The linked program prints {actual:?}.",
            sources.len(),
            start.elapsed()
        );
        Ok(())
    }

    async fn upload_file(&self, (name, content): (&str, &'static [u8])) -> Result<Entry> {
        let digest = Digest::hash_bytes(HashFunction::Blake3, content);
        let blob = self.client.upload_bytes(digest, Bytes::from_static(content)).await?;
        Ok(Entry { path: JobPath::new(name)?, kind: EntryKind::File { blob, is_executable: false } })
    }

    async fn compile_file(&self, file: (&str, &'static [u8]), headers: &[Entry]) -> Result<Entry> {
        let inputs = [headers, &[self.upload_file(file).await?]].concat();
        self.run_compiler(&format!("-O1 -c {}", file.0), inputs, &format!("{}.o", file.0)).await
    }

    /// Runs `cc` with `arguments` on a worker, and returns its output file.
    async fn run_compiler(&self, arguments: &str, inputs: Vec<Entry>, output_name: &str) -> Result<Entry> {
        let job = Job {
            arguments: format!("cc -o {output_name} {arguments}").split(' ').map(String::from).collect(),
            environment: vec![("PATH".into(), std::env::var("PATH").context("cannot read PATH")?)],
            working_directory: JobPath::default(),
            inputs,
            output_paths: vec![JobPath::new(output_name)?],
            hash_function: HashFunction::Blake3,
            timeout: COMMAND_TIMEOUT,
        };
        let mut execution =
            self.client.execute_job(&job).await.with_context(|| format!("cannot build {output_name}"))?;
        if execution.result.exit_code != 0 {
            let message = self.client.download_bytes(execution.result.stderr.digest).await?;
            anyhow::bail!("`cc {arguments}` failed:\n{}", String::from_utf8_lossy(&message));
        }
        self.counts.update(|counts| JobCounts {
            total: counts.total + 1,
            reassigned: counts.reassigned + u32::from(execution.attempt_count > Some(1)),
            survived: counts.survived + u32::from(execution.attempt_count.is_none()),
        });
        self.job_finished.notify_waiters();
        execution.result.outputs.pop().with_context(|| format!("`cc` did not create {output_name}"))
    }
}

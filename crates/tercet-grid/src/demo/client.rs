//! The user of the demonstration's grid: uploads source files, submits jobs, and verifies every output.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{Rng, RngCore, rngs::StdRng};
use tercet::ByteStream;
use tokio::{
    fs::{self, File},
    io::AsyncReadExt,
    sync::watch,
    time::{Instant, sleep},
};

use crate::app::{Artifact, Digest, Job, RecordedShard, SchedulerRef};

const JOB_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Counts of jobs.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub submitted: u32,
    pub verified: u32,
    pub failed: u32,
    /// Jobs that a scheduler took from one worker and gave to another.
    pub reassigned: u32,
    /// Jobs that finished after their scheduler was killed.
    pub survived: u32,
    pub verified_bytes: usize,
}

/// Submits jobs. Its futures run on one thread.
pub struct Client {
    shards: Vec<RecordedShard>,
    sources: Vec<(PathBuf, Artifact)>,
    /// Empty while the schedulers are dead.
    pub schedulers: watch::Sender<Vec<SchedulerRef>>,
    pub progress: RefCell<Progress>,
}

impl Client {
    pub fn new(shards: Vec<RecordedShard>) -> Self {
        Self { shards, sources: Vec::new(), schedulers: watch::Sender::default(), progress: RefCell::default() }
    }

    /// Writes `count` random files of 1 to 512 KiB to `directory`, and uploads them.
    pub async fn upload_sources(&mut self, directory: &Path, count: usize, rng: &mut StdRng) -> Result<()> {
        fs::create_dir(directory).await?;
        for index in 0..count {
            let (name, shard_index) = (format!("source-{index}"), index % self.shards.len());
            let (path, shard) = (directory.join(&name), &self.shards[shard_index]);
            let mut content = vec![0; rng.random_range(10.0..19.0_f64).exp2() as usize];
            rng.fill_bytes(&mut content);
            fs::write(&path, content).await?;
            drop(shard.reserve(name.clone()));
            let digest = shard.put(name, ByteStream::from_reader(File::open(&path).await?)).await??;
            self.sources.push((path, Artifact { shard_index, digest }));
        }
        Ok(())
    }

    /// Runs a random job, and counts its outcome in `progress`.
    pub async fn run_job(&self, job_index: usize, mut rng: StdRng) {
        let input_count = rng.random_range(1..=4);
        let sources = (0..input_count).map(|_| self.sources[rng.random_range(..self.sources.len())].clone());
        let (paths, inputs): (Vec<_>, _) = sources.unzip();
        let job = Job {
            inputs,
            output_shard_index: rng.random_range(..self.shards.len()),
            output_name: format!("output-{job_index}"),
            build_time: Duration::from_millis(rng.random_range(300..2000)),
            timeout: JOB_TIMEOUT,
        };
        self.progress.borrow_mut().submitted += 1;
        let result = async { self.verify_output(&job, self.build_output(job_index, &job).await?, &paths).await };
        if let Err(error) = result.await {
            eprintln!("job {job_index} failed: {error:#}");
            self.progress.borrow_mut().failed += 1;
        }
    }

    async fn build_output(&self, job_index: usize, job: &Job) -> Result<Digest> {
        let mut schedulers = self.schedulers.subscribe();
        loop {
            let call = {
                let schedulers = schedulers.wait_for(|schedulers| !schedulers.is_empty()).await?;
                schedulers[job_index % schedulers.len()].build(job.clone())
            };
            tokio::select! {
                result = call => {
                    let build = result??;
                    self.progress.borrow_mut().reassigned += u32::from(build.attempt_count > 1);
                    return Ok(build.output);
                }
                // The scheduler is dead, so the outcome of the call is unknown. The shard knows whether the job ran.
                _ = schedulers.changed() => {
                    if let Some(output) = self.wait_for_output(job).await? {
                        self.progress.borrow_mut().survived += 1;
                        return Ok(output);
                    }
                }
            }
        }
    }

    async fn wait_for_output(&self, job: &Job) -> Result<Option<Digest>> {
        let deadline = Instant::now() + job.timeout;
        loop {
            let output = self.shards[job.output_shard_index].find(job.output_name.clone()).await?;
            if output.is_some() || Instant::now() > deadline {
                return Ok(output);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Downloads `output`, and compares it with the concatenation of the files at `input_paths`.
    async fn verify_output(&self, job: &Job, output: Digest, input_paths: &[PathBuf]) -> Result<()> {
        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        self.shards[job.output_shard_index].get(output).await??.read_to_end(&mut actual).await?;
        for path in input_paths {
            expected.extend(fs::read(path).await?);
        }
        ensure!(actual == expected, "output {output} differs from its inputs");
        let mut progress = self.progress.borrow_mut();
        progress.verified += 1;
        progress.verified_bytes += actual.len();
        Ok(())
    }
}

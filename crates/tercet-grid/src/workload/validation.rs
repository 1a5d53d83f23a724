//! Range and consistency checks. Every error names the key and its value.

use anyhow::{Context, Result, bail, ensure};

use super::*;

/// One week.
const MAX_SECONDS: f64 = 604_800.0;
const MAX_RATE: f64 = 1e9;
const MAX_COUNT: f64 = 1e6;
const MAX_MESSAGE_BYTES: f64 = (1u64 << 30) as f64;
const MAX_STREAM_BYTES: f64 = (1u64 << 50) as f64;

/// Checks that the numeric fields of `$table` are in `$minimum..=$maximum`.
macro_rules! check_numbers {
    ($table:expr, $minimum:expr, $maximum:expr, [$($field:ident),+]) => {
        $(check_range(stringify!($field), $table.$field as f64, $minimum, $maximum)?;)+
    };
}

/// Checks that the values of the distribution fields of `$table` are in `$minimum..=$maximum`.
macro_rules! check_distributions {
    ($table:expr, $minimum:expr, $maximum:expr, [$($field:ident),+]) => {
        $($table.$field.validate(stringify!($field), $minimum, $maximum)?;)+
    };
}

impl Workload {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(self.schema == 1, "`schema` is {}; the only supported value is 1", self.schema);
        check_numbers!(self, 0.0, MAX_SECONDS, [warmup_s, drain_s]);
        check_numbers!(self, 0.001, MAX_SECONDS, [duration_s]);
        for (name, scale) in &self.scale {
            validate_scale(scale).with_context(|| format!("in [scale.{name}]"))?;
        }
        validate_jobs(&self.jobs).context("in [jobs]")?;
        validate_calls(&self.calls).context("in [calls]")?;
        validate_artifacts(&self.artifacts).context("in [artifacts]")?;
        self.bursts.iter().try_for_each(validate_bursts).context("in [bursts]")?;
        self.regift.iter().try_for_each(validate_regift).context("in [regift]")?;
        self.reissue.iter().try_for_each(validate_reissue).context("in [reissue]")?;
        validate_each("step", &self.steps, |step| self.validate_step(step))?;
        validate_each("stampede", &self.stampedes, |stampede| self.validate_stampede(stampede))?;
        validate_each("recipients", &self.recipients, validate_recipients)?;
        validate_each("probe", &self.probes, |probe| self.validate_probe(probe))?;
        validate_each("fault", &self.faults, |fault| self.validate_fault(fault))?;
        validate_each("link", &self.links, |link| self.validate_link(link))?;
        self.validate_classes().context("in [[class]]")?;
        self.override_config(tercet::Config::default()).context("in [node]")?;
        self.pass.iter().try_for_each(|(name, limit)| validate_limit(name, *limit)).context("in [pass]")
    }

    fn validate_classes(&self) -> Result<()> {
        self.classes.iter().try_for_each(|class| check_range("share", class.share, 0.0, 1.0))?;
        let (total, config) = (self.classes.iter().map(|class| class.share).sum::<f64>(), self.create_shard_config());
        ensure!(total <= 1.0 + 1e-9, "the values of `share` add up to {total}; expected at most 1");
        ensure!(config.traffic_classes.len() == self.classes.len(), "two tables have the same `name`");
        ensure!(!config.traffic_classes.contains_key("default"), "the `name` \"default\" is that of the other jobs");
        Ok(config.validate()?)
    }

    fn check_start(&self, at_s: f64) -> Result<()> {
        check_range("at_s", at_s, 0.0, MAX_SECONDS)?;
        ensure!(at_s < self.duration_s, "`at_s` is {at_s}, but the run ends at `duration_s` = {}", self.duration_s);
        Ok(())
    }

    fn validate_step(&self, step: &Step) -> Result<()> {
        check_numbers!(step, 0.0, MAX_COUNT, [handoff_factor, call_factor]);
        self.check_start(step.at_s)
    }

    fn validate_stampede(&self, stampede: &Stampede) -> Result<()> {
        ensure!(!stampede.get_label().is_empty(), "`shard` is {:?}; expected \"fresh:LABEL\"", stampede.shard);
        check_numbers!(stampede, 1.0, MAX_COUNT, [recipients, residents, givers, objects]);
        check_numbers!(stampede, 0.0, MAX_SECONDS, [window_ms, hold_s, giver_calls]);
        check_distributions!(stampede, 0.0, MAX_STREAM_BYTES, [read_bytes, write_bytes]);
        self.validate_blob(stampede)?;
        self.check_start(stampede.at_s)
    }

    fn validate_blob(&self, stampede: &Stampede) -> Result<()> {
        let Stampede { read_mode, read_bytes, blob, scale, .. } = stampede;
        if *read_mode == ReadMode::Direct {
            ensure!(blob.is_none(), "`blob` has no effect without `read_mode` = \"blob\"");
            return Ok(());
        }
        ensure!(
            matches!(*read_bytes, Distribution::Fixed(length) if length >= 1.0 && length.fract() == 0.0),
            "`read_bytes` is {read_bytes:?}; `read_mode` = \"blob\" needs {{ fixed = N }} with a positive integer"
        );
        let Some(label) = blob else { return Ok(()) };
        let mut others = self.stampedes.iter().filter(|other| other.scale.zip(*scale).is_none_or(|(a, b)| a == b));
        ensure!(
            others.all(|other| other.blob != *blob || other.read_bytes == *read_bytes),
            "the stampedes with `blob` = {label:?} differ in `read_bytes`"
        );
        Ok(())
    }

    fn validate_probe(&self, probe: &Probe) -> Result<()> {
        check_numbers!(probe, 1.0, 1000.0, [pairs, streams]);
        check_numbers!(probe, 0.001, MAX_SECONDS, [call_gap_ms]);
        check_numbers!(probe, 1.0, MAX_STREAM_BYTES, [bytes]);
        self.check_start(probe.at_s)
    }

    fn validate_link(&self, link: &Link) -> Result<()> {
        check_numbers!(link, 0.001, MAX_COUNT, [mbit_per_s, queue_ms]);
        check_numbers!(link, 0.0, MAX_COUNT, [delay_ms]);
        check_numbers!(link, 1280.0, 65_000.0, [mtu]);
        check_numbers!(link, 1e-6, 1.0, [share]);
        link.group_size.map_or(Ok(()), |size| check_range("group_size", size.into(), 1.0, MAX_COUNT))?;
        ensure!(
            link.target != Target::HottestShards,
            "`target` is \"hottest_shards\", whose ranks change; use \"shards\""
        );
        self.check_target("target", &link.target)
    }

    fn check_target(&self, key: &str, target: &Target) -> Result<()> {
        let Target::Stampede(label) = target else { return Ok(()) };
        ensure!(
            self.stampedes.iter().any(|stampede| target.is_shard_of(stampede)),
            "`{key}` is {label:?}; expected workers, shards, schedulers, any, hottest_shards or a stampede label"
        );
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        check_numbers!(fault, 0.0, MAX_SECONDS, [length_s]);
        check_numbers!(fault, 1e-6, 1.0, [share]);
        self.check_target("target", &fault.target)?;
        self.check_target("peer", &fault.peer)?;
        for (key, value, minimum, maximum) in [
            ("every_s", fault.every_s, 0.01, MAX_SECONDS),
            ("idle_s", fault.idle_s, 0.01, MAX_SECONDS),
            ("delay_ms", fault.delay_ms, 0.0, MAX_SECONDS),
            ("loss", fault.loss, 0.0, 1.0),
            ("duplicate", fault.duplicate, 0.0, 1.0),
            ("reorder", fault.reorder, 0.0, 1.0),
        ] {
            value.map_or(Ok(()), |value| check_range(key, value, minimum, maximum))?;
        }
        fault.offset_s.iter().try_for_each(|offset| offset.validate("offset_s", -1e9, 1e9))?;
        check_fault_keys(fault)?;
        self.check_start(fault.at_s)
    }
}

/// Checks that `fault` has the keys that its kind needs, and none that would have no effect.
fn check_fault_keys(fault: &Fault) -> Result<()> {
    use FaultKind::*;
    let kind = fault.kind;
    // The key, whether it is present, the kinds that need it, and further kinds that accept it.
    let keys: [(&str, bool, &[FaultKind], &[FaultKind]); 8] = [
        ("`every_s`", fault.every_s.is_some(), &[RollingRestart], &[ResetConnections]),
        ("`mode`", fault.mode.is_some(), &[], &[RollingRestart]),
        ("`trigger`", fault.trigger.is_some(), &[KillGiver], &[]),
        ("`offset_s`", fault.offset_s.is_some(), &[ClockStep], &[]),
        ("`one_way`", fault.one_way, &[], &[Cut, Delay, Lossy]),
        ("`delay_ms`", fault.delay_ms.is_some(), &[Delay], &[Lossy]),
        (
            "`loss`, `duplicate` or `reorder`",
            fault.loss.or(fault.duplicate).or(fault.reorder).is_some(),
            &[Lossy],
            &[Delay],
        ),
        ("`idle_s`", fault.idle_s.is_some(), &[DropIdleFlows], &[]),
    ];
    for (key, is_present, required_by, accepted_by) in keys {
        if required_by.contains(&kind) {
            ensure!(is_present || fault.external, "`kind` = \"{kind}\" needs {key}");
        } else {
            ensure!(!is_present || accepted_by.contains(&kind), "{key} has no effect with `kind` = \"{kind}\"");
        }
    }
    let needs_length = matches!(kind, Pause | Cut | Delay | Lossy);
    ensure!(!needs_length || fault.length_s > 0.0, "`kind` = \"{kind}\" needs a `length_s` above 0");
    Ok(())
}

fn validate_each<T>(table_name: &str, tables: &[T], validate: impl Fn(&T) -> Result<()>) -> Result<()> {
    let mut tables = tables.iter().enumerate();
    tables.try_for_each(|(index, table)| validate(table).with_context(|| format!("in {table_name}[{index}]")))
}

fn validate_scale(scale: &Scale) -> Result<()> {
    check_numbers!(scale, 1.0, MAX_COUNT, [workers, shards, schedulers]);
    check_numbers!(scale, 0.0, MAX_RATE, [handoffs_per_min, calls_per_s, artifacts_per_s]);
    if let Some(machines) = &scale.machines {
        check_numbers!(machines, 1.0, MAX_COUNT, [worker, shard, scheduler]);
    }
    for (key, value) in [
        ("stampede_shard_cores", scale.stampede_shard_cores.map(f64::from)),
        ("cores_per_machine", scale.cores_per_machine.map(f64::from)),
        ("memory_gib_per_machine", scale.memory_gib_per_machine),
    ] {
        value.map_or(Ok(()), |value| check_range(key, value, 0.001, MAX_COUNT))?;
    }
    Ok(())
}

fn validate_jobs(jobs: &Jobs) -> Result<()> {
    check_numbers!(jobs, 1.0, MAX_COUNT, [schedulers_per_worker, objects_per_shard]);
    check_numbers!(jobs, 0.0, 100.0, [scheduler_zipf, shard_zipf, object_zipf]);
    if jobs.hot_set_shift_s != 0.0 {
        check_numbers!(jobs, 0.1, MAX_RATE, [hot_set_shift_s]);
    }
    check_numbers!(jobs, 0.0, 1.0, [fresh_object_share, unused_ref_share, idle_job_share]);
    check_numbers!(jobs, 0.0, 1.0, [known_pair_share, persistent_object_share]);
    check_distributions!(jobs, 1.0, MAX_COUNT, [refs]);
    check_distributions!(jobs, 0.0, MAX_SECONDS, [duration_s, giver_calls]);
    Ok(())
}

fn validate_calls(calls: &Calls) -> Result<()> {
    check_distributions!(calls, 1.0, MAX_COUNT, [burst]);
    check_distributions!(calls, 0.0, MAX_MESSAGE_BYTES, [request_bytes, reply_bytes]);
    check_distributions!(calls, 0.0, MAX_SECONDS * 1e6, [service_us]);
    check_numbers!(calls, 0.001, MAX_SECONDS, [deadline_s]);
    Ok(())
}

fn validate_artifacts(artifacts: &Artifacts) -> Result<()> {
    check_numbers!(artifacts, 0.0, 1.0, [upload_share, known_length_share]);
    check_distributions!(artifacts, 0.0, MAX_STREAM_BYTES, [bytes]);
    check_numbers!(artifacts, 0.001, MAX_SECONDS, [stall_deadline_s]);
    Ok(())
}

fn validate_bursts(bursts: &Bursts) -> Result<()> {
    check_numbers!(bursts, 0.001, MAX_SECONDS, [mean_gap_s]);
    check_distributions!(bursts, 0.0, MAX_SECONDS, [length_s]);
    check_distributions!(bursts, 0.0, MAX_COUNT, [handoff_factor, call_factor]);
    Ok(())
}

fn validate_regift(regift: &Regift) -> Result<()> {
    check_numbers!(regift, 0.0, 1.0, [share, large_predecessor_share, fork_share, drop_after_share]);
    check_numbers!(regift, 0.0, MAX_MESSAGE_BYTES, [large_predecessor_bytes]);
    check_distributions!(regift, 0.0, MAX_COUNT, [hops, wait_ms, calls_before]);
    let NextHolder { other_worker, existing_holder, earlier_giver, host, same_node } = regift.next_holder;
    check_weights("next_holder", [other_worker, existing_holder, earlier_giver, host, same_node].into_iter())
}

fn validate_reissue(reissue: &Reissue) -> Result<()> {
    check_numbers!(reissue, 0.0, 100.0, [attempts]);
    check_numbers!(reissue, 0.0, MAX_SECONDS, [backoff_ms]);
    Ok(())
}

fn validate_recipients(recipients: &Recipients) -> Result<()> {
    use Behavior::*;
    check_numbers!(recipients, 0.0, 1.0, [share]);
    recipients.delay_s.iter().try_for_each(|delay| delay.validate("delay_s", 0.0, MAX_SECONDS))?;
    recipients.bytes_per_s.iter().try_for_each(|rate| rate.validate("bytes_per_s", 1.0, MAX_STREAM_BYTES))?;
    recipients.rate_per_s.map_or(Ok(()), |rate| check_range("rate_per_s", rate, 0.001, MAX_COUNT))?;
    let (key, is_present) = match recipients.behavior {
        StopReading | DelayedRedeem | Crash | Pause => ("delay_s", recipients.delay_s.is_some()),
        SlowReader => ("bytes_per_s", recipients.bytes_per_s.is_some()),
        Replay | Mutate | HalfOpen | GiftFlood | IgnoreReplies => ("rate_per_s", recipients.rate_per_s.is_some()),
        NeverRedeem | NeverRelease | WrongRecipient | CorruptRanges | ServeNothing => return Ok(()),
    };
    ensure!(is_present, "`behavior` = \"{}\" needs `{key}`", recipients.behavior);
    Ok(())
}

fn validate_limit(name: &str, limit: Limit) -> Result<()> {
    match (get_limit_kind(name), limit) {
        (None, _) => {
            bail!("unknown metric {name:?}, expected one of {}", limit::METRICS.map(|(name, _)| name).join(", "))
        }
        (Some(LimitKind::Latency), Limit::Latency { ms, rtts }) => {
            check_range(&format!("{name}.ms"), ms, 0.0, MAX_RATE)?;
            check_range(&format!("{name}.rtts"), rtts, 0.0, MAX_RATE)
        }
        (_, Limit::Latency { .. }) => bail!("`{name}` is not a latency; expected a number, found a table"),
        (_, Limit::Value(value)) if name.ends_with("_success") => check_range(name, value, 0.0, 1.0),
        (_, Limit::Value(value)) => check_range(name, value, 0.0, MAX_STREAM_BYTES),
    }
}

pub(super) fn check_range(key: &str, value: f64, minimum: f64, maximum: f64) -> Result<()> {
    ensure!((minimum..=maximum).contains(&value), "`{key}` has the value {value}; expected {minimum} to {maximum}");
    Ok(())
}

pub(super) fn check_weights(key: &str, weights: impl Iterator<Item = f64>) -> Result<()> {
    let weights: Vec<f64> = weights.collect();
    ensure!(
        weights.iter().all(|weight| (0.0..=MAX_RATE).contains(weight)) && weights.iter().sum::<f64>() > 0.0,
        "`{key}` has the weights {weights:?}; expected non-negative numbers with a positive sum"
    );
    Ok(())
}

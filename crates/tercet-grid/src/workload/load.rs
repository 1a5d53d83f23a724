//! Parsing of workload files and of `--set` overrides.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use tercet::Config;
use toml::{Table, Value};

use super::Workload;

impl Workload {
    /// Reads and validates the file at `path`, after applying `overrides` of the form `KEY=VALUE`.
    pub fn load(path: &Path, overrides: &[impl AsRef<str>]) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read the workload {path:?}"))?;
        Self::parse(&text, overrides).with_context(|| format!("invalid workload {path:?}"))
    }

    /// Parses and validates `text`, after applying `overrides` of the form `KEY=VALUE`.
    pub fn parse(text: &str, overrides: &[impl AsRef<str>]) -> Result<Self> {
        let mut document = Value::Table(text.parse()?);
        let file_duration = document.get("duration_s").cloned();
        for assignment in overrides.iter().map(AsRef::as_ref) {
            apply_override(&mut document, assignment).with_context(|| format!("cannot apply --set {assignment:?}"))?;
        }
        let is_duration_overridden = document.get("duration_s") != file_duration.as_ref();
        let mut workload: Self = deserialize_value(document)?;
        if is_duration_overridden {
            workload.remove_late_events();
        }
        workload.validate()?;
        Ok(workload)
    }

    /// Removes, with a warning, the tables that `--set duration_s` has moved past the end of the run.
    fn remove_late_events(&mut self) {
        let duration_s = self.duration_s;
        let starts_in_run = |table_name: &str, at_s: f64| {
            let is_late = at_s >= duration_s;
            if is_late {
                eprintln!("warning: [[{table_name}]] with at_s = {at_s} is left out, since duration_s = {duration_s}");
            }
            !is_late
        };
        self.steps.retain(|step| starts_in_run("step", step.at_s));
        self.stampedes.retain(|stampede| starts_in_run("stampede", stampede.at_s));
        self.probes.retain(|probe| starts_in_run("probe", probe.at_s));
        self.faults.retain(|fault| starts_in_run("fault", fault.at_s));
    }

    /// Returns the configuration of a shard, before the `[node]` table.
    pub fn create_shard_config(&self) -> Config {
        let traffic_classes = self.classes.iter().map(|class| (class.name.clone(), class.weight)).collect();
        Config { traffic_classes, ..Config::default() }
    }

    /// Returns `config` with the settings of the `[node]` table replaced.
    pub fn override_config(&self, config: Config) -> Result<Config> {
        let mut settings = Table::try_from(config)?;
        settings.extend(self.node.clone());
        let config: Config = deserialize_value(Value::Table(settings))?;
        config.validate()?;
        Ok(config)
    }
}

fn deserialize_value<T: DeserializeOwned>(value: Value) -> Result<T> {
    serde_path_to_error::deserialize(value).map_err(|error| match error.path().iter().len() {
        0 => anyhow!("{}", error.inner().message()),
        _ => anyhow!("`{}`: {}", error.path(), error.inner().message()),
    })
}

/// Sets a dotted key. A number selects an element of an array, and a value that is not TOML is taken as a string.
fn apply_override(document: &mut Value, assignment: &str) -> Result<()> {
    let (key, text) = assignment.split_once('=').context("expected KEY=VALUE")?;
    let mut current = document;
    for segment in key.trim().split('.') {
        current = match current {
            Value::Table(table) => table.entry(segment).or_insert_with(|| Value::Table(Table::new())),
            Value::Array(array) => {
                let length = array.len();
                let element = segment.parse().ok().and_then(|index: usize| array.get_mut(index));
                element.with_context(|| format!("expected an array index below {length}, found {segment:?}"))?
            }
            other => bail!("the {} {other} has no key {segment:?}", other.type_str()),
        };
    }
    *current = text.trim().parse().unwrap_or_else(|_| Value::String(text.to_owned()));
    Ok(())
}

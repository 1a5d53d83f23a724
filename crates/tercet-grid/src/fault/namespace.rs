//! The run's own network namespace. Its rules, routes and devices disappear with the run's last process.

use std::{
    env, fs,
    io::Write,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

use crate::plan::Plan;

/// Fails if `plan` has a link or a network fault that a fleet would have to inject. Returns the first one's action.
pub fn check_injection(plan: &Plan) -> Result<Option<String>> {
    let (action, alternative) = match super::paths::list_network_faults(plan).next() {
        Some((_, fault)) => (
            format!("inject the fault \"{}\"", fault.spec.kind),
            "inject it with another tool and set `external = true`",
        ),
        None if !plan.list_emulated_links().is_empty() => {
            ("emulate a [[link]]".to_owned(), "impose it with another tool and set `external = true`")
        }
        None => return Ok(None),
    };
    ensure!(
        !plan.is_fleet(),
        "cannot {action} with --hosts, because it would change the machines' own networks; {alternative}"
    );
    Ok(Some(action))
}

/// Moves this process into a new network namespace if `plan` has a link or a network fault to inject.
/// The process must have one thread.
pub fn enter_namespace(plan: &Plan) -> Result<()> {
    let Some(action) = check_injection(plan)? else { return Ok(()) };
    create_namespace().with_context(|| {
        format!("cannot {action}: a network namespace needs CAP_SYS_ADMIN or unprivileged user namespaces")
    })?;
    run_ip_commands("link set lo up\n")?;
    super::routes::enable_diversion()
}

fn create_namespace() -> Result<()> {
    let (user_id, group_id) = (geteuid(), getegid());
    if user_id.is_root() {
        return Ok(unshare(CloneFlags::CLONE_NEWNET)?);
    }
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {} 1", user_id.as_raw()))?;
    Ok(fs::write("/proc/self/gid_map", format!("0 {} 1", group_id.as_raw()))?)
}

/// Runs `commands`, one a line, with `ip`.
pub(super) fn run_ip_commands(commands: &str) -> Result<()> {
    run_program("ip", "iproute2", &["-batch", "-"], commands).map(drop)
}

/// Runs `program`, which the system package `package` provides, with `input`, and returns its standard output.
pub(super) fn run_program(program: &str, package: &str, arguments: &[&str], input: &str) -> Result<Vec<u8>> {
    let mut search_path = env::var_os("PATH").unwrap_or("/usr/bin".into());
    search_path.push(":/usr/sbin:/sbin");
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env("PATH", search_path)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = command
        .spawn()
        .with_context(|| format!("links and network faults need `{program}`, from the package {package}"))?;
    let write_result = child.stdin.take().map_or(Ok(()), |mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{program}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    write_result?;
    Ok(output.stdout)
}

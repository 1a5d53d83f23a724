//! Kills, terminates or pauses either process at each message of a takeover, through a proxy on its socket.

use std::io::{IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, Signal, kill_process};
use tercet::*;

use crate::host::*;

/// The name of each message, and how many of that name precede it. The predecessor stops once it has the third `Ready`.
const STEPS: [(&str, usize); 10] = [
    ("Offer", 0),
    ("Ready", 0),
    ("Accepted", 0),
    ("Probe", 0),
    ("Ready", 1),
    ("Probe", 1),
    ("Ready", 2),
    ("Handover", 0),
    ("Released", 0),
    ("Started", 0),
];
const FIRST_COMMITTED_STEP: usize = 6;
/// Longer than the predecessor waits for any answer after the first.
const PAUSE_DURATION: Duration = Duration::from_millis(1200);

/// Forwards the messages of `source`, and calls `intercept` before the one that `step` names.
fn forward_messages(mut source: &UnixStream, mut target: &UnixStream, step: (&str, usize), intercept: &impl Fn()) {
    let mut match_count = 0;
    while let (prefix, descriptors) = receive_with_descriptors(source, 4)
        && let Ok(prefix) = <[u8; 4]>::try_from(prefix)
    {
        let mut message = vec![0; u32::from_be_bytes(prefix) as usize];
        _ = source.read_exact(&mut message);
        if String::from_utf8_lossy(&message[..message.len().min(10)]).contains(step.0) {
            (match_count == step.1).then(intercept);
            match_count += 1;
        }
        let descriptors = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
        let mut space = [std::mem::MaybeUninit::uninit(); 1024];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(descriptors.is_empty() || control.push(SendAncillaryMessage::ScmRights(&descriptors)));
        _ = sendmsg(target, &[IoSlice::new(&prefix)], &mut control, SendFlags::NOSIGNAL);
        _ = target.write_all(&message);
    }
    // A successor that has polled for the lock can disconnect before its predecessor sends `Released`.
    _ = target.shutdown(Shutdown::Write);
}

/// Starts a successor, and sends `signal` to it or to its predecessor at `step`.
async fn interrupt_takeover(host: &Host, step: usize, hits_successor: bool, signal: Signal) -> tokio::process::Child {
    let directory = std::fs::File::open(host.get_path("tercet")).unwrap();
    let [path, original] =
        ["handover", "original"].map(|name| format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()));
    std::fs::rename(&path, &original).unwrap();
    let listener = UnixListener::bind(&path).unwrap();
    let successor = host.create_command("").spawn().unwrap();
    let victim: Pid = get_pid(if hits_successor { &successor } else { host.process.as_ref().unwrap() });
    let run_proxy = move || {
        let (_directory, (downstream, _)) = (directory, listener.accept().unwrap());
        std::fs::rename(&original, &path).unwrap();
        let (upstream, has_signalled) = (UnixStream::connect(&path).unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            let intercept = || {
                kill_process(victim, signal).unwrap();
                has_signalled.store(true, Relaxed);
                // A signal takes effect asynchronously.
                std::thread::sleep(Duration::from_millis(50));
                scope.spawn(|| {
                    std::thread::sleep(if signal == Signal::STOP { PAUSE_DURATION } else { Duration::ZERO });
                    kill_process(victim, Signal::CONT).unwrap();
                });
            };
            let (upstream, downstream) = (&upstream, &downstream);
            scope.spawn(move || forward_messages(upstream, downstream, STEPS[step], &intercept));
            forward_messages(downstream, upstream, STEPS[step], &intercept);
        });
        assert!(has_signalled.into_inner(), "the takeover had no step {:?}", STEPS[step]);
    };
    tokio::task::spawn_blocking(run_proxy).await.unwrap();
    successor
}

async fn run_case(step: usize, hits_successor: bool, signal: Signal) {
    let context = format!("{signal:?} at {:?}, hits_successor = {hits_successor}", STEPS[step]);
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let [used, unused] = [(); 2].map(|()| counter.issue_certificate(recipient.id()));
    let (used, unused) = (used.await.unwrap(), unused.await.unwrap());
    recipient.redeem::<CounterRef>(used.clone()).get().await.unwrap();
    let mut predecessor = None;
    let restart = async {
        let mut successor = interrupt_takeover(&host, step, hits_successor, signal).await;
        if hits_successor && signal == Signal::KILL {
            successor.wait().await.unwrap();
            if step < FIRST_COMMITTED_STEP {
                assert_eq!(counter.get_process_id().await.ok(), host.process.as_ref().unwrap().id(), "{context}");
            }
            successor = host.create_command("").spawn().unwrap();
        }
        predecessor = host.adopt_process(successor).await;
    };
    let unknown_count = count_unknown_calls(&counter, restart).await;
    // A process that is killed while it serves loses its calls, and one that has the only record loses that.
    let (loses_calls, loses_record) = match (signal == Signal::KILL, hits_successor) {
        (false, _) => (false, false),
        (true, true) => (STEPS[step].0 == "Released" || STEPS[step].0 == "Started", step >= FIRST_COMMITTED_STEP),
        (true, false) => (step <= FIRST_COMMITTED_STEP, step <= FIRST_COMMITTED_STEP),
    };
    if unknown_count > 0 && !loses_calls {
        panic!("{unknown_count} unknown calls after {context}: {}", read_line(&mut predecessor.unwrap()).await);
    }
    let result = recipient.redeem::<CounterRef>(unused).ready().await;
    assert_eq!(result.is_err(), loses_record, "{result:?} after {context}");
    assert!(recipient.redeem::<CounterRef>(used).ready().await.is_err(), "{context}");
}

async fn run_every_step(hits_successor: bool, signal: Signal) {
    join_all((0..STEPS.len()).map(|step| run_case(step, hits_successor, signal))).await;
}

#[tokio::test]
async fn second_successor_leaves_the_lock_to_a_paused_one_that_has_the_record() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let ((_giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
    let start_second = async {
        wait_for_state(&counter, ReferenceState::Restoring).await;
        host.create_command("").spawn().unwrap()
    };
    let (_first, second) =
        tokio::join!(interrupt_takeover(&host, FIRST_COMMITTED_STEP + 1, true, Signal::STOP), start_second);
    host.adopt_process(second).await;
    let gift: CounterRef = recipient.redeem(certificate);
    assert_eq!(gift.get_process_id().await.ok(), host.process.as_ref().unwrap().id());
}

#[tokio::test]
async fn report_the_handover_to_a_slow_successor() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let successor = interrupt_takeover(&host, FIRST_COMMITTED_STEP + 1, true, Signal::STOP).await;
    let report = read_line(&mut host.adopt_process(successor).await.unwrap()).await;
    assert!(report.contains("is_handed_over: true"), "{report}");
}

#[tokio::test]
async fn kill_the_predecessor_at_each_step() {
    run_every_step(false, Signal::KILL).await;
}

#[tokio::test]
async fn kill_the_successor_at_each_step() {
    run_every_step(true, Signal::KILL).await;
}

#[tokio::test]
async fn terminate_the_predecessor_at_each_step() {
    run_every_step(false, Signal::TERM).await;
}

#[tokio::test]
async fn pause_either_process_at_each_step() {
    tokio::join!(run_every_step(false, Signal::STOP), run_every_step(true, Signal::STOP));
}

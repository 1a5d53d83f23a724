//! A closed port, which a killed process and a firewall report alike.

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

impl Network {
    fn take_call_error(&mut self, index: usize) -> Option<CallError> {
        std::mem::take(&mut self.events[index]).into_iter().find_map(|event| match event {
            Event::CallEnded { result, .. } => result.err(),
            _ => None,
        })
    }
}

#[test]
fn keep_references_and_calls_through_a_short_rejection() {
    for duration_ms in [20, 50, 400] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.rejected = Some(HOST);
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
        network.run_for(duration_ms * MILLISECOND);
        network.rejected = None;
        network.run_for(500 * MILLISECOND);
        assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
        assert_eq!(network.take_call_error(CALLER), None, "duration_ms={duration_ms}");
        assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Healthy);
    }
}

#[test]
fn end_calls_to_a_killed_process_within_two_seconds_and_keep_the_reference() {
    for running_ms in (0..1500).step_by(50) {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
        network.run_for(running_ms * MILLISECOND);
        network.rejected = Some(HOST);
        for call_index in 0..3 {
            let mut error = None;
            let elapsed = network.run_until(|network| {
                error = network.take_call_error(CALLER);
                error.is_some()
            });
            assert!(elapsed < 2000 * MILLISECOND, "running_ms={running_ms} call_index={call_index} {elapsed:?}");
            assert!(matches!(error, Some(CallError::OutcomeUnknown(UnknownReason::PortClosed(_)))), "{error:?}");
            network.endpoints[CALLER].reference(reference).start_call(create_call(vec![2])).unwrap();
        }
        assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Suspect);
        network.rejected = None;
        network.run_until(|network| {
            network.endpoints[CALLER].reference(reference).watch_state() == ReferenceState::Healthy
        });
    }
}

#[test]
fn start_no_call_after_a_closed_port_has_failed_its_handoff() {
    for has_session in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        if has_session {
            network.obtain_reference(CALLEE, HOST);
        }
        let certificate = network.issue_certificate(reference);
        let gift = network.endpoints[CALLEE].redeem(certificate);
        network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
        // The first copy passes the firewall, and is delayed until the handoff has failed.
        let mut datagram = Vec::new();
        network.endpoints[CALLEE].poll_event();
        network.endpoints[CALLEE].run_handshakes();
        network.endpoints[CALLEE].poll_datagram(&mut datagram, 1).unwrap();
        network.rejected = Some(HOST);
        network.run_until(|network| network.endpoints[CALLEE].reference(gift).has_failed_handoff());
        let state = network.endpoints[CALLEE].reference(gift).watch_state();
        assert!(
            matches!(&state, ReferenceState::Broken(ReferenceError::Session(SessionError::PortClosed(_)))),
            "has_session={has_session} state={state:?}"
        );

        network.rejected = None;
        network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut datagram);
        network.run_for(5000 * MILLISECOND);
        assert!(network.take_request(HOST).is_none(), "has_session={has_session}");
    }
}

#[test]
fn report_no_broken_reference_for_a_result_that_a_closed_port_interrupts() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(create_call(vec![0; 200_000]).message));
    network.poll_endpoint(HOST);
    network.rejected = Some(HOST);
    network.run_for(Duration::from_secs(3));
    let error = network.events[CALLER].iter().find_map(|event| match event {
        Event::CallEnded { result, .. } => result.as_ref().err(),
        _ => None,
    });
    assert!(matches!(error, Some(CallError::OutcomeUnknown(UnknownReason::PortClosed(_)))), "{error:?}");
}

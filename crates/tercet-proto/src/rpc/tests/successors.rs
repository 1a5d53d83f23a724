//! Where and how soon a holder finds the successor of its host, on each path.

use super::restoration::Cluster;
use super::routes::create_ip_address;
use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn create_uri(address: Address) -> Uri {
    Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", [address])
}

fn create_named_uri() -> Uri {
    create_uri(format!("host.test:{}", create_address(HOST).port()).parse().unwrap())
}

/// Returns a cluster in which `CALLER` has no session, and sends from 127.0.0.100.
fn create_idle_cluster() -> Cluster {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    cluster.endpoints[CALLER].reference(reference).release();
    cluster.run_for(60 * SECOND);
    cluster.routes.source_ips[CALLER] = Some(100);
    cluster
}

/// Also returns a reference from a name with these addresses. The host answers from the first.
fn connect_by_name(ips: &[u8]) -> (Cluster, ReferenceId) {
    let mut cluster = create_idle_cluster();
    (cluster.routes.named_ips, cluster.routes.source_ips[HOST]) = (ips.to_vec(), Some(ips[0]));
    cluster.routes.silent_ips = vec![1];
    let reference = cluster.endpoints[CALLER].connect(&create_named_uri());
    cluster.run_for(3 * SECOND);
    (cluster, reference)
}

/// `CALLER` uses only TCP, or the network drops its datagrams.
fn connect_over_tcp(paths: Paths) -> (Cluster, ReferenceId) {
    let (mut cluster, unused) =
        Cluster::with_configs([Config { paths, ..Config::default() }, Config::default(), Config::default()]);
    cluster.endpoints[CALLER].reference(unused).release();
    cluster.run_for(60 * SECOND);
    (cluster.routes.has_tcp, cluster.cut) = (true, Some([CALLER, HOST]));
    let reference = cluster.endpoints[CALLER].connect(&create_uri(create_address(HOST).into()));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
    (cluster, reference)
}

/// Returns how long `CALLER` takes to present its token, and checks that its reference works again.
#[track_caller]
fn measure_restoration(cluster: &mut Cluster, reference: ReferenceId) -> Duration {
    let delay = cluster.run_until(Cluster::has_restore_request);
    cluster.finish_loads();
    cluster.answer_requests(HOST);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
    delay
}

#[test]
fn ignore_a_refusal_that_arrives_after_the_old_process_has_stopped() {
    let (mut cluster, reference) = connect_by_name(&[2, 3]);
    cluster.unreachable = Some(CALLER);
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(4 * SECOND);
    (cluster.unreachable, cluster.routes.silent_ips) = (None, vec![1, 3]);
    cluster.suspend_holders(false);
    cluster.stop_host();
    cluster.isolated = Some(HOST);
    cluster.run_for(MILLISECOND);
    for (source, mut datagram) in std::mem::take(&mut cluster.routes.lost_datagrams) {
        cluster.endpoints[CALLER].handle_datagram(source, &mut datagram);
    }
    cluster.run_for(MILLISECOND);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Restoring);
    cluster.restart_host(&Config::default());
    measure_restoration(&mut cluster, reference);
}

#[test]
fn look_up_a_successor_without_waiting_for_a_handshake_from_the_time_of_a_suspicion() {
    let (mut cluster, reference) = connect_by_name(&[2, 3]);
    (cluster.unreachable, cluster.routes.silent_ips) = (Some(CALLER), vec![1, 3]);
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(4 * SECOND);
    cluster.unreachable = None;
    cluster.hand_over();
    cluster.publish_object(HOST);
    cluster.isolated = Some(HOST);
    cluster.run_for(MILLISECOND);
    let lookup = cluster.endpoints[CALLER].connect(&create_named_uri());
    cluster.run_for(MILLISECOND);
    cluster.isolated = None;
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.get_state(CALLER, lookup), ReferenceState::Healthy);
}

#[test]
fn keep_following_a_name_after_the_old_process_has_answered_there() {
    let (mut cluster, reference) = connect_by_name(&[2]);
    (cluster.routes.silent_ips, cluster.routes.named_ips) = (vec![1, 2], vec![3]);
    cluster.routes.source_ips[HOST] = Some(3);
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(6 * SECOND);
    cluster.restart_host(&Config::default());
    let delay = measure_restoration(&mut cluster, reference);
    assert!(delay < 700 * MILLISECOND, "{delay:?}");
}

#[test]
fn follow_a_name_while_earlier_addresses_are_silent_however_the_host_has_stopped() {
    for (is_shut_down, outage, max_delay_ms) in [(false, 4, 700), (true, 4, 700), (false, 75, 1500)] {
        let (mut cluster, reference) = connect_by_name(&[2, 3]);
        if is_shut_down {
            let key =
                cluster.endpoints[HOST].0.sessions.list_keys().into_iter().find(|&key| key != SessionKey::LOOPBACK);
            cluster.endpoints[HOST].0.update_session(key.unwrap(), |session| session.close(SessionError::Shutdown));
            cluster.poll_endpoint(HOST);
        }
        (cluster.routes.silent_ips, cluster.isolated) = (vec![1, 2, 3], Some(HOST));
        cluster.start_call(reference, OutgoingCall::default());
        cluster.run_for(outage * SECOND);
        cluster.restart_host(&Config::default());
        (cluster.routes.named_ips, cluster.routes.source_ips[HOST]) = (vec![4], Some(4));
        let delay = measure_restoration(&mut cluster, reference);
        assert!(delay < max_delay_ms * MILLISECOND, "is_shut_down={is_shut_down} outage={outage}: {delay:?}");
    }
}

#[test]
fn find_a_successor_at_an_advertised_address_that_the_uri_lacks() {
    let mut cluster = create_idle_cluster();
    cluster.routes.source_ips[HOST] = Some(2);
    let reference = cluster.endpoints[CALLER].connect(&create_uri(create_ip_address(2, HOST).into()));
    cluster.run_for(SECOND);
    cluster.hand_over();
    (cluster.routes.silent_ips, cluster.routes.source_ips[HOST]) = (vec![2], None);
    assert!(measure_restoration(&mut cluster, reference) < 1300 * MILLISECOND);
}

/// Also returns a reference that the host has passed from behind NAT, whose mapping is at 127.0.0.5.
fn receive_through_nat() -> (Cluster, ReferenceId) {
    let mut cluster = create_idle_cluster();
    (cluster.routes.source_ips[HOST], cluster.routes.silent_address) = (Some(5), Some(create_address(HOST)));
    let object = cluster.create_object();
    let reference = cluster.pass_to_caller(object);
    (cluster, reference)
}

#[test]
fn follow_the_nat_mapping_of_a_host_before_and_after_each_takeover() {
    let (mut cluster, reference) = receive_through_nat();
    for ip in 6..9 {
        cluster.routes.rejected_ips.push(ip - 1);
        cluster.routes.source_ips[HOST] = Some(ip);
        let call = cluster.start_call(reference, OutgoingCall::default());
        cluster.run_for(2 * SECOND);
        cluster.answer_requests(HOST);
        assert_eq!(cluster.find_outcome(call), Some(Ok(())), "ip={ip}");
        cluster.hand_over();
        assert!(measure_restoration(&mut cluster, reference) < 1300 * MILLISECOND, "ip={ip}");
    }
}

#[test]
fn find_a_successor_behind_a_new_nat_mapping_once_it_has_dialled() {
    let (mut cluster, reference) = receive_through_nat();
    cluster.hand_over();
    (cluster.routes.silent_ips, cluster.routes.source_ips[HOST]) = (vec![5], Some(6));
    cluster.run_for(2 * SECOND);
    cluster.obtain_reference(HOST, CALLER);
    let delay = measure_restoration(&mut cluster, reference);
    assert!(delay < 700 * MILLISECOND, "{delay:?}");
}

#[test]
fn look_up_a_moved_host_while_a_restoration_tries_its_old_address() {
    let (mut cluster, _) = Cluster::new(&Config::default());
    cluster.hand_over();
    (cluster.routes.silent_address, cluster.routes.source_ips[HOST]) = (Some(create_address(HOST)), Some(2));
    cluster.publish_object(HOST);
    let reference = cluster.endpoints[CALLER].connect(&create_uri(create_ip_address(2, HOST).into()));
    cluster.run_for(10 * MILLISECOND);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
}

#[test]
fn notice_a_restart_over_tcp_behind_a_large_unacknowledged_call() {
    let (mut cluster, reference) = connect_over_tcp(Paths::TcpOnly);
    cluster.close_port(HOST);
    cluster.start_call(reference, create_call(vec![0; 20_000]));
    cluster.run_for(10 * MILLISECOND);
    cluster.restart_host(&Config::default());
    assert!(measure_restoration(&mut cluster, reference) < 600 * MILLISECOND);
}

#[test]
fn redial_the_successor_of_a_planned_stop_within_a_small_part_of_the_outage() {
    for paths in [Paths::TcpOnly, Paths::Auto] {
        for outage in [100, 1150, 5000].map(Duration::from_millis) {
            let (mut cluster, reference) = connect_over_tcp(paths);
            cluster.suspend_holders(false);
            cluster.stop_host();
            (cluster.routes.refuses_dials, cluster.isolated) = (true, Some(HOST));
            cluster.start_call(reference, OutgoingCall::default());
            cluster.run_for(outage);
            cluster.restart_host(&Config::default());
            cluster.routes.refuses_dials = false;
            let delay = measure_restoration(&mut cluster, reference);
            assert!(delay <= (outage / 20).max(30 * MILLISECOND), "{paths:?} {outage:?}: {delay:?}");
        }
    }
}

#[test]
fn suspect_a_silent_host_over_tcp_while_its_calls_are_withheld() {
    for paths in [Paths::TcpOnly, Paths::Auto] {
        let (mut cluster, reference) = connect_over_tcp(paths);
        cluster.isolated = Some(HOST);
        cluster.run_for(2 * SECOND);
        cluster.start_call(reference, OutgoingCall::default());
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Suspect, "{paths:?}");
    }
}

#[test]
fn notice_a_restart_at_the_first_certificate_after_a_silence() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    cluster.run_for(3 * SECOND);
    cluster.restart_host(&Config::default());
    cluster.run_for(2 * SECOND);
    cluster.sign_gift(&reference.into());
    assert!(measure_restoration(&mut cluster, reference) < 10 * MILLISECOND);
    let certificate = cluster.sign_gift(&reference.into());
    cluster.redeem_certificate(&certificate).unwrap();
}

#[test]
fn stop_expecting_a_successor_once_the_last_used_port_is_closed() {
    for (closed_ip, is_expected) in [(2, false), (3, true)] {
        let (mut cluster, reference) = connect_by_name(&[2, 3]);
        cluster.suspend_holders(false);
        cluster.stop_host();
        (cluster.routes.rejected_ips, cluster.isolated) = (vec![closed_ip], Some(HOST));
        cluster.start_call(reference, OutgoingCall::default());
        cluster.run_for(SECOND / 2);
        let progress = cluster.endpoints[CALLER].reference(reference).poll_successor();
        assert_eq!(progress.is_pending(), is_expected, "closed_ip={closed_ip}");
        cluster.restart_host(&Config::default());
        cluster.routes.rejected_ips.clear();
        let delay = measure_restoration(&mut cluster, reference);
        assert!(delay < 50 * MILLISECOND, "closed_ip={closed_ip}: {delay:?}");
    }
}

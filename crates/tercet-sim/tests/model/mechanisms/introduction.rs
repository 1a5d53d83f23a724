//! What an adversary can derive of an introduced handshake, with ideal cryptography.
//!
//! The adversary records every packet and controls the network. At any step it can corrupt the giver, steal a node key,
//! or dump the host's memory. It knows a key exactly if it knows all inputs of that key's derivation.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::Invariant;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Session {
    defect: Option<Defect>,
    /// The certificate left the giver in a first message or under provisional keys.
    is_sent_without_forward_secrecy: bool,
    is_exported: bool,
    is_established: bool,
    is_rekeyed: bool,
    /// The recipient has issued a certificate of its own, and whether that was before the rekey.
    is_onward_gift_provisional: Option<bool>,
    /// The host has erased the epoch of the introduction, and both sides the provisional keys.
    are_early_keys_erased: bool,
    is_ended: bool,
    thefts: Thefts,
    /// The adversary has replaced the host's public key in the rekey.
    is_rekey_intercepted: bool,
    has_forged_late_certificate: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Thefts {
    /// The giver's copy of the introduction, or a ratchet secret from which it derives.
    giver: bool,
    /// Either node's key, which gives the static agreement.
    node_key: bool,
    /// The host's memory, after the handshake and while it had the early keys.
    early_dump: bool,
    /// The host's memory, after the session had ended and the early keys were erased.
    late_dump: bool,
    /// Whether the adversary had both `giver` and `node_key` before the rekey.
    precede_rekey: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Defect {
    NoStaticAgreement,
    MacAsIntroduction,
    IntroductionInStoredForm,
    IntroductionInFirstMessage,
    IntroductionKeyNeverRotates,
    RekeyWithoutAgreement,
    TicketBeforeRekey,
    IntroductionFromProvisionalKeys,
    CertificateKeyNotReplaced,
}

/// What the adversary can derive.
impl Session {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn knows_static_agreement(&self) -> bool {
        self.thefts.node_key || self.thefts.early_dump || self.thefts.late_dump
    }

    /// The recipient's first message has the MAC.
    fn knows_mac(&self) -> bool {
        self.thefts.giver || self.is_exported || self.knows_static_agreement()
    }

    fn knows_introduction(&self) -> bool {
        let is_readable_in_transit = self.is_sent_without_forward_secrecy && self.knows_static_agreement();
        self.thefts.giver
            || self.thefts.early_dump
            || (self.has_defect(Defect::MacAsIntroduction) && self.knows_mac())
            || (self.has_defect(Defect::IntroductionInStoredForm) && self.is_exported)
            || (self.has_defect(Defect::IntroductionInFirstMessage) && is_readable_in_transit)
            || (self.has_defect(Defect::IntroductionKeyNeverRotates) && self.thefts.late_dump)
    }

    fn knows_provisional_keys(&self) -> bool {
        let knows_pre_shared_key = self.knows_static_agreement() || self.has_defect(Defect::NoStaticAgreement);
        self.is_established && knows_pre_shared_key && self.knows_introduction()
    }

    /// Counts a dump of the running session as a loss of all its keys.
    fn knows_final_keys(&self) -> bool {
        let knows_agreement =
            self.is_rekey_intercepted || self.thefts.early_dump || self.has_defect(Defect::RekeyWithoutAgreement);
        self.is_rekeyed && self.knows_provisional_keys() && knows_agreement
    }

    fn knows_ticket(&self) -> bool {
        if self.has_defect(Defect::TicketBeforeRekey) { self.knows_provisional_keys() } else { self.knows_final_keys() }
    }

    fn knows_onward_introduction(&self) -> bool {
        match self.is_onward_gift_provisional {
            Some(true) => self.has_defect(Defect::IntroductionFromProvisionalKeys) && self.knows_provisional_keys(),
            Some(false) => self.knows_final_keys(),
            None => false,
        }
    }

    /// Whether the certificate has an introduction when its recipient presents it.
    fn has_introduction(&self) -> bool {
        self.has_defect(Defect::MacAsIntroduction)
            || ((!self.is_exported || self.has_defect(Defect::IntroductionInStoredForm))
                && (!self.is_sent_without_forward_secrecy || self.has_defect(Defect::IntroductionInFirstMessage)))
    }
}

impl Mechanism for Session {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("giver exports the certificate", |state, _| set_once(&mut state.is_exported, !state.is_established)),
        ("giver sends it without forward secrecy", |state, _| {
            set_once(&mut state.is_sent_without_forward_secrecy, !state.is_established)
        }),
        ("host answers with the introduction", |state, defect| {
            state.defect = defect;
            let has_introduction = state.has_introduction();
            set_once(&mut state.is_established, has_introduction)
        }),
        ("recipient gives the reference onward", |state, _| {
            let is_first = state.is_onward_gift_provisional.replace(!state.is_rekeyed).is_none();
            (is_first && state.is_established && !state.is_ended).then_some(())
        }),
        ("adversary replaces the host's public key", |state, _| {
            let can_forge = state.knows_provisional_keys() && !state.is_rekeyed && !state.is_ended;
            set_once(&mut state.is_rekey_intercepted, can_forge)
        }),
        ("both sides rekey", |state, _| {
            state.thefts.precede_rekey = state.thefts.giver && state.thefts.node_key;
            set_once(&mut state.is_rekeyed, state.is_established && !state.is_ended)
        }),
        ("a lease passes", |state, _| set_once(&mut state.are_early_keys_erased, state.is_rekeyed || state.is_ended)),
        ("the session ends", |state, _| set_once(&mut state.is_ended, state.is_established)),
        ("adversary forges a certificate a lease after the rekey", |state, _| {
            let knows_key = match state.has_defect(Defect::CertificateKeyNotReplaced) {
                true => state.knows_provisional_keys(),
                false => state.knows_final_keys(),
            };
            set_once(
                &mut state.has_forged_late_certificate,
                knows_key && state.are_early_keys_erased && !state.is_ended,
            )
        }),
        ("adversary corrupts the giver", |state, _| set_once(&mut state.thefts.giver, true)),
        ("adversary steals a node key", |state, _| set_once(&mut state.thefts.node_key, true)),
        // The giver's ratchet runs forward from the dump, so this equals both of the thefts above.
        ("adversary dumps the host before the handshake", |state, _| {
            state.thefts.giver = true;
            set_once(&mut state.thefts.node_key, !state.is_established)
        }),
        ("adversary dumps the host early", |state, _| {
            set_once(&mut state.thefts.early_dump, state.is_established && !state.are_early_keys_erased)
        }),
        ("adversary dumps the host late", |state, _| {
            set_once(&mut state.thefts.late_dump, state.are_early_keys_erased && state.is_ended)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        let Thefts { giver, node_key, early_dump, late_dump, precede_rekey } = self.thefts;
        let may_read_early_traffic = early_dump || (giver && (node_key || late_dump));
        let knows_later_secret = self.knows_final_keys()
            || self.knows_ticket()
            || self.knows_onward_introduction()
            || self.has_forged_late_certificate;
        let is_violated = (self.knows_provisional_keys() && !may_read_early_traffic)
            || (knows_later_secret && !early_dump && !precede_rekey);
        is_violated.then_some(Invariant::Secrecy)
    }

    /// The one loss against a full handshake.
    fn is_goal(&self) -> bool {
        self.is_rekeyed && self.knows_provisional_keys() && !self.knows_final_keys() && !self.thefts.early_dump
    }
}

#[test]
fn only_a_giver_with_a_node_key_reads_an_introduced_session_before_its_rekey() {
    use Defect::*;
    let defects = [
        NoStaticAgreement,
        MacAsIntroduction,
        IntroductionInStoredForm,
        IntroductionInFirstMessage,
        IntroductionKeyNeverRotates,
        RekeyWithoutAgreement,
        TicketBeforeRekey,
        IntroductionFromProvisionalKeys,
        CertificateKeyNotReplaced,
    ];
    check_mechanism::<Session>(&defects.map(|defect| (defect, Invariant::Secrecy)));
}

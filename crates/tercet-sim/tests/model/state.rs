//! States, actions and parameters of the model.

/// Index of the holder that starts with a confirmed reference. Gift `i` forks queue `i` from queue `i - 1`.
pub const GIVER: usize = 0;
/// Index of the holder that receives the first gift and passes it on.
pub const RECIPIENT: usize = 1;
pub const HOLDER_COUNT: usize = 3;
pub const MAX_CLOCK: u8 = 2;
/// Longest interval for which the host remembers a redeemed serial.
pub const MAX_TTL: u8 = 1;

/// Selects the mechanisms to explore, and optionally one deliberate defect.
#[derive(Clone, Copy, Debug, Default)]
pub struct HandoffModel {
    /// Expiry, clock skew, host restart, release, and presentation by other processes.
    pub has_certificate_faults: bool,
    pub has_wormhole: bool,
    pub has_revocation: bool,
    pub has_pipelining: bool,
    pub defect: Option<Defect>,
}

impl HandoffModel {
    pub fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }
}

/// A protocol rule to remove, to show that the model depends on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoFence,
    FenceIgnoresUnopenedParent,
    NoSerialRecord,
    NoRecipientCheck,
    NoIncarnationCheck,
    ExpiryCheckedBeforeAdmission,
    AnyRefusalIsProof,
    FenceTimeoutRestoresSerial,
    WormholeIgnoresOffset,
    WormholeNotCountedAsTransmitted,
    RevocationIgnoresUnredeemed,
    RevocationIgnoresDescendants,
    CalleeForwardsPipelinedCall,
    PipelinedCallResentLast,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Invariant {
    AtMostOnce,
    IntendedObject,
    HonestOutcome,
    ReferenceOrder,
    GiftOrder,
    SingleUse,
    NamedRecipient,
    Revocation,
    DefiniteHandoffError,
    /// An operation fails without a cause, or never ends.
    Progress,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub holders: [Holder; HOLDER_COUNT],
    pub host: Host,
    /// For each holder, a bit mask of the calls that have run. Survives a host restart.
    pub run_masks: [u8; HOLDER_COUNT],
    /// For each gift, whether any incarnation of the host has accepted it.
    pub was_accepted: [bool; HOLDER_COUNT],
    /// Whether the host has acknowledged the revocation of the first gift.
    pub is_revoked: bool,
    pub violation: Option<Invariant>,
}

impl State {
    pub fn has_run(&self, holder_index: usize, call_index: u8) -> bool {
        self.run_masks[holder_index] & (1 << call_index) != 0
    }

    pub fn check_invariant(&mut self, invariant: Invariant, is_satisfied: bool) {
        if !is_satisfied {
            self.violation.get_or_insert(invariant);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Holder {
    pub status: ReferenceStatus,
    /// The previous holder's call count when it made the gift. Without `expiry`, the gift is a placeholder.
    pub fence: Option<u8>,
    /// Set once the certificate has been issued.
    pub expiry: Option<u8>,
    pub call_count: u8,
    /// The number of calls that were sent directly to the host.
    pub transmitted_count: u8,
    /// Whether the first call was attached to a certificate.
    pub is_in_wormhole: bool,
    /// Whether the first call was sent to the giver, as a call on the result of a pending call.
    pub is_pipelined: bool,
    /// Whether the first call has ended as `NotExecuted`.
    pub is_not_executed: bool,
    /// The replies that the host has sent, indexed by [`Reply`].
    pub replies: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum ReferenceStatus {
    #[default]
    Unresolved,
    Redeeming,
    Confirmed,
    Broken,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    Confirmation,
    /// A refusal that the holder accepts as proof. Other refusals have the same effect as a timeout.
    Refusal,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Host {
    pub clock: u8,
    pub has_restarted: bool,
    pub queues: [Queue; HOLDER_COUNT],
    /// A first message that waits in the admission queue after an early expiry check.
    pub admitted: Option<usize>,
    pub is_giver_released: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Queue {
    pub status: QueueStatus,
    /// Whether the holder's session with the host is established.
    pub has_session: bool,
    pub is_serial_recorded: bool,
    pub is_revoked: bool,
    /// Call indexes in order of arrival. Has space for the duplicates that defects cause.
    pub calls: [u8; 4],
    pub arrived_count: u8,
    pub started_count: u8,
}

impl Queue {
    pub fn push_call(&mut self, call_index: u8) {
        if let Some(slot) = self.calls.get_mut(usize::from(self.arrived_count)) {
            *slot = call_index;
            self.arrived_count += 1;
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.status, QueueStatus::Confirmed | QueueStatus::Open)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum QueueStatus {
    #[default]
    Absent,
    AwaitingFence,
    Confirmed,
    Open,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presenter {
    Recipient,
    /// Has the recipient's key and a new handshake.
    RestartedRecipient,
    OtherNode,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Holder(usize, HolderAction),
    Queue(usize, QueueAction),
    Host(HostAction),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HolderAction {
    MakeCall,
    MakePipelinedCall,
    TransmitCalls,
    MakeGift,
    IssueCertificate { clock_skew: u8 },
    StartRedemption,
    ReceiveReply(Reply),
    HandleTimeout,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum QueueAction {
    ReceiveCertificate(Presenter),
    ReceiveWormhole,
    ReceiveCall,
    ConfirmHandoff,
    ExpireFence,
    OpenQueue,
    RunCall,
    ExpireSession,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HostAction {
    AdvanceClock,
    RestartProcess,
    DequeueAdmitted,
    ReceiveRelease,
    ReceiveRevocation,
    ReceiveForwardedCall,
}

/// Returns `None`, which disables the action, unless `condition` holds.
pub fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

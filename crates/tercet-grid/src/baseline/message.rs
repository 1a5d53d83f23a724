//! The calls and answers of the baselines.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tercet_check::GiftId;

use super::token::Token;
use crate::{
    harness::{
        artifact::Artifact,
        message::{Reply, Request, TransferOutcome},
        schedule::Job,
    },
    measure::JobTiming,
    plan::NodeIndex,
};

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// Opens a connection before the run.
    Ping,
    Assign(Job, Vec<Gift>),
    Object(Token, ObjectCall),
}

#[derive(Serialize, Deserialize)]
pub enum ObjectCall {
    Create,
    Release,
    Query(Request),
    Get(Request),
    Put(Request),
}

impl Call {
    /// Returns the artifact that follows the call, and the one that follows its answer.
    pub fn list_artifacts(&self) -> [Option<Artifact>; 2] {
        match self {
            Self::Object(_, ObjectCall::Put(request)) => [Some(Artifact::from_request(request)), None],
            Self::Object(_, ObjectCall::Get(request)) => [None, Some(Artifact::from_request(request))],
            _ => [None; 2],
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// `None` if a first call failed.
    Assigned(Option<JobTiming>),
    /// With the microseconds that the handler took.
    Reply(Reply, u32),
}

#[derive(Serialize, Deserialize)]
pub struct Gift {
    pub id: GiftId,
    pub giver: NodeIndex,
    pub token: Token,
    /// Whether the recipient calls the object.
    pub is_used: bool,
}

pub fn check_artifact(outcome: TransferOutcome) -> Result<()> {
    ensure!(outcome == TransferOutcome::Intact, "the artifact has a wrong length or digest");
    Ok(())
}

//! Takes arbitrary parameters past the handshake's cipher, which a fuzzer would not pass by itself.

use super::LocalNode;
use super::parameters::{Answer, Parameters};
use crate::wire::Wire;

/// Decodes the payload of a response, which contains the parameters of both messages, and encodes it again.
pub fn reencode_answer(mut input: &[u8]) -> Option<Vec<u8>> {
    Some(Answer::decode(&mut input).ok()?.encode_to_vec())
}

impl LocalNode {
    /// Returns `parameters` with the values of `parameter_overrides`, unless one of those is malformed.
    pub(super) fn override_parameters(&self, parameters: Parameters) -> Parameters {
        let Some(overrides) = self.parameter_overrides.get() else { return parameters };
        let mut bytes = parameters.encode_to_vec();
        let end_id = bytes.pop();
        for (id, value) in overrides {
            u64::from(*id).encode(&mut bytes);
            value.as_slice().encode(&mut bytes);
        }
        bytes.extend(end_id);
        Parameters::decode(&mut bytes.as_slice()).unwrap_or(parameters)
    }
}

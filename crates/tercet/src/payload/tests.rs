//! Round trips over serde's data model, and malformed payloads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::net::{IpAddr, SocketAddrV4};
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::de::{DeserializeOwned, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::decode::decode_arguments;
use super::{Encoded, decode_payload};
use crate::{Bytes, Value};

const SEED_COUNT: u64 = 2_000;

macro_rules! define_types {
    ($($definition:item)+) => {$(#[derive(Arbitrary, Debug, Serialize, Deserialize)] $definition)+};
}

define_types! {
    struct Unit;

    struct Newtype(Option<()>);

    struct Pair(Option<Option<u8>>, Vec<u8>);

    /// Every type of the data model, except for the 128-bit integers, which serde cannot buffer.
    enum Model {
        UnitVariant,
        Scalars(bool, i8, i16, i32, i64, u8, u16, u32, u64, f32, f64, char),
        Text(String),
        Binary(#[serde(with = "serde_bytes")] Vec<u8>),
        ByteSequences(Vec<u8>, VecDeque<u8>, BTreeSet<u8>, [u8; 3], [u8; 0], Vec<Vec<u8>>),
        Empty((), Unit, Newtype, Pair),
        Options(Option<()>, Option<Unit>, Option<Newtype>, Option<Option<Option<()>>>, Vec<Option<Option<bool>>>),
        StandardTypes(IpAddr, SocketAddrV4, Duration, Result<(), Option<()>>),
        Optional(Option<Option<Box<Model>>>),
        Sequence(Vec<Model>),
        UnknownLength(#[serde(serialize_with = "serialize_without_length")] Vec<u16>),
        Map(BTreeMap<(Option<Option<i8>>, IpAddr), Model>),
        Struct {
            #[serde(default, skip_serializing_if = "Option::is_none")]
            skipped: Option<Option<u8>>,
            nested: Box<Model>,
        },
        Flattened(Box<Flattened>),
        Internal(Box<Internal>),
        Adjacent(Box<Adjacent>),
        Untagged(Option<Box<Untagged>>),
    }

    struct Fields {
        address: IpAddr,
        model: Model,
    }

    struct Flattened {
        bytes: Vec<u8>,
        #[serde(flatten)]
        fields: Fields,
    }

    #[serde(tag = "type")]
    enum Internal {
        Unit,
        Newtype(Fields),
        Struct { model: Model },
    }

    #[serde(tag = "type", content = "content")]
    enum Adjacent {
        Unit,
        Newtype(Option<Option<Model>>),
        Tuple(IpAddr, Model),
    }

    #[serde(untagged)]
    enum Untagged {
        Unit,
        Address(IpAddr),
        Bytes(Vec<u8>),
        Struct { model: Model },
    }

    struct Root(Vec<Model>, Model, i128, u128);

    struct Recursive(Option<Box<Recursive>>);
}

fn serialize_without_length<S: Serializer>(elements: &[u16], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(elements.iter().filter(|_| true))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    Encoded::new(value).unwrap().payload
}

fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T, String> {
    decode_payload(payload.to_vec())
}

fn generate_value(random: &mut StdRng) -> Root {
    let entropy: Vec<u8> = random.random_iter().take(2_000).collect();
    Root::arbitrary(&mut Unstructured::new(&entropy)).unwrap()
}

/// Compares the `Debug` forms, in which NaN equals NaN, and 0.0 differs from -0.0.
#[track_caller]
fn assert_round_trip<T: Serialize + DeserializeOwned + Debug>(value: &T) {
    assert_eq!(format!("{:?}", decode::<T>(&encode(value))), format!("Ok({value:?})"));
}

#[test]
fn random_values_arrive_equal() {
    for seed in 0..SEED_COUNT {
        let value = generate_value(&mut StdRng::seed_from_u64(seed));
        assert_round_trip(&value);
        decode::<IgnoredAny>(&encode(&value)).unwrap();
        decode::<Value>(&encode(&(value.0, value.1, value.2))).unwrap();
    }
}

#[test]
fn boundary_values_arrive_equal() {
    for integer in (0..127).flat_map(|shift| [(1 << shift) - 1, 1 << shift, -(1 << shift), -(1_i128 << shift) - 1]) {
        assert_round_trip(&(integer, integer as u128, integer as i64, integer as u64));
    }
    for length in [0, 1, 2, 4, 8, 15, 16, 17, 31, 32, 255, 256, 65_535, 65_536] {
        assert_round_trip(&(vec![200_u8; length], "x".repeat(length), Model::UnknownLength(vec![7; length])));
    }
}

#[test]
fn truncated_payloads_are_refused_and_altered_ones_cause_no_panic() {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut payload = encode(&generate_value(&mut random));
        let index = random.random_range(..payload.len());
        assert!(decode::<Root>(&payload[..index]).is_err(), "seed = {seed}");
        payload[index] = random.random();
        if let Ok(value) = decode::<Root>(&payload) {
            assert_round_trip(&value);
        }
    }
}

#[test]
fn false_lengths_and_trailing_bytes_are_refused() {
    for marker in [0xdb, 0xc6, 0xc9, 0xdd, 0xdf] {
        assert!(decode::<Value>(&[marker, 255, 255, 255, 255, 0]).unwrap_err().contains("ends inside a value"));
    }
    assert_eq!(decode::<u8>(&[1, 2]).unwrap_err(), "the payload has 1 bytes after its value");
    for payload in [encode(&(1, 2, 3)), encode(&vec![1_u8, 2, 3])] {
        assert!(decode::<(u8, u8)>(&payload).unwrap_err().starts_with("invalid length 3"));
    }
}

#[test]
fn sender_and_receiver_have_the_same_depth_limit() {
    let nest_arrays = |depth| (0..depth).fold(Value::Null, |inner, _| Value::Array(vec![inner]));
    assert_round_trip(&nest_arrays(64));
    assert_eq!(Encoded::new(&nest_arrays(65)).err().unwrap(), "the payload nests more than 64 levels");
    assert!(decode::<Value>(&[vec![0x91; 65], vec![0xc0]].concat()).unwrap_err().contains("more than 64"));
}

#[test]
fn recursion_without_input_is_bounded() {
    let nest_options = |depth| (0..depth).fold(Recursive(None), |inner, _| Recursive(Some(Box::new(inner))));
    assert_round_trip(&nest_options(127));
    assert!(Encoded::new(&nest_options(128)).is_err());
    assert!(decode::<Recursive>(&[1]).unwrap_err().contains("more than 255"));
}

#[test]
fn byte_vector_is_compact_and_interchangeable_with_bytes() {
    let vector = vec![255_u8; 100_000];
    let bytes = Bytes::from(vector.clone());
    assert_eq!(encode(&vector).len(), vector.len() + 6);
    assert_eq!(decode(&encode(&vector)), Ok(bytes.clone()));
    assert_eq!(decode(&encode(&bytes)), Ok(vector));
    assert_eq!(decode(&encode(&vec![7_u8])), Ok(Value::Array(vec![7.into()])));
}

#[test]
fn only_a_dominant_bytes_value_shares_the_payload() {
    let value = (Bytes::from(vec![1; 50_000]), Some(Bytes::from(vec![2; 40_000])));
    let payload = encode(&value);
    let buffer = payload.as_ptr_range();
    let decoded: (Bytes, Option<Bytes>) = decode_payload(payload).unwrap();
    assert_eq!(decoded, value);
    assert!(buffer.contains(&decoded.0.as_ptr()) && !buffer.contains(&decoded.1.unwrap().as_ptr()));
}

#[test]
fn custom_visitor_of_a_byte_vector_is_not_bypassed() {
    struct FirstElement;

    impl<'de> Visitor<'de> for FirstElement {
        type Value = Vec<u8>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Vec<u8>, A::Error> {
            Ok(Vec::from_iter(elements.next_element::<u8>()?))
        }
    }

    fn deserialize_first<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        deserializer.deserialize_seq(FirstElement)
    }

    #[derive(Debug, Deserialize)]
    struct Single(#[serde(deserialize_with = "deserialize_first")] Vec<u8>);

    assert_eq!(decode::<Single>(&encode(&vec![7_u8])).unwrap().0, [7]);
    assert!(decode::<Single>(&encode(&vec![7_u8; 100])).is_err());
}

#[test]
fn text_is_accepted_only_if_it_is_valid_utf8() {
    for prefix_length in 0..100 {
        let text = "x".repeat(prefix_length) + "é";
        let mut payload = encode(&text);
        assert_eq!(decode(&payload), Ok(text));
        *payload.last_mut().unwrap() = b'x';
        assert!(decode::<String>(&payload).is_err(), "prefix_length = {prefix_length}");
    }
}

#[test]
fn nested_options_cost_work_in_proportion_to_their_bytes() {
    let shallow_options = vec![Some(Some(Some(Some(Some(Some(())))))); 100_000];
    let mut payload = encode(&shallow_options);
    assert_eq!(decode(&payload), Ok(shallow_options));
    payload.iter_mut().skip(7).step_by(3).for_each(|some_count| *some_count = 100);
    assert!(decode::<serde::de::IgnoredAny>(&payload).unwrap_err().contains("`Some` around nil values"));
}

#[test]
fn value_is_sent_on_unchanged() {
    for seed in 0..SEED_COUNT {
        let Root(models, ..) = generate_value(&mut StdRng::seed_from_u64(seed));
        let forwarded = encode(&decode::<Value>(&encode(&models)).unwrap());
        assert_eq!(format!("{:?}", decode::<Vec<Model>>(&forwarded)), format!("Ok({models:?})"), "seed = {seed}");
    }
}

#[test]
fn float_does_not_overflow_and_does_not_round_an_integer() {
    assert_eq!(decode(&encode(&(0.1, f64::from(f32::MAX), f64::INFINITY))), Ok((0.1_f32, f32::MAX, f32::INFINITY)));
    assert!(decode::<f32>(&encode(&-1e39)).unwrap_err().contains("f32"));
    assert_eq!(
        decode(&encode(&(1 << 24, i64::MIN, 1_u64 << 63))),
        Ok((16_777_216_f32, -(2_f32.powi(63)), 2_f64.powi(63)))
    );
    for integer in [(1 << 53) + 1, -(1 << 53) - 1, i64::MAX.into(), i128::from(u64::MAX)] {
        assert!(decode::<f64>(&encode(&integer)).unwrap_err().contains("f64"), "{integer}");
    }
    assert!(decode::<f32>(&encode(&((1 << 24) + 1))).unwrap_err().contains("f32"));
}

#[test]
fn only_untyped_values_are_limited_in_number() {
    let limit = 1 << 22;
    let nils = |count: u32| [&[0xdd], &count.to_be_bytes()[..], &vec![0xc0; count as usize]].concat();
    assert!(decode::<Value>(&nils(limit)).is_ok());
    assert!(decode::<Vec<()>>(&nils(limit + 1)).is_ok());
    assert!(decode_arguments::<Value>(encode(&(1, Ok::<_, ()>(vec![7_u8; 8 << 20]))), 0).is_ok());
    assert!(decode::<Value>(&nils(limit + 1)).is_err());
    let halves = [vec![0x92], nils(limit / 2), nils(limit / 2)].concat();
    for payload in [nils(limit + 1), halves, encode(&vec![7_u8; 33 << 18])] {
        assert!(decode_arguments::<Value>(payload, 0).err().unwrap().contains("more than 4194304 values"));
    }
    let Ok(Value::Array(elements)) = decode(&encode(&[()])) else { panic!("expected an array") };
    assert_eq!(elements.capacity(), 1);
}

#[test]
fn value_in_a_buffered_argument_has_the_limit_of_any_other() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Put { data: T },
    }

    #[derive(Serialize, Deserialize)]
    struct Flattened<T> {
        #[serde(flatten)]
        fields: BTreeMap<String, T>,
    }

    assert!(decode_arguments::<Tagged<Value>>(encode(&Tagged::Put { data: vec![7_u8; 8 << 20] }), 0).is_ok());
    let tagged = encode(&Tagged::Put { data: vec![7_u8; 33 << 18] });
    let halves = encode(&BTreeMap::from(["first", "second"].map(|name| (name, vec![7_u8; 33 << 17]))));
    for error in
        [decode_arguments::<Tagged<Value>>(tagged, 0).err(), decode_arguments::<Flattened<Value>>(halves, 0).err()]
    {
        assert!(error.expect("the argument was accepted").contains("more than 4194304 values"));
    }
}

/// K492.
#[test]
#[should_panic(expected = "the argument was accepted")]
fn foreign_value_in_a_buffered_argument_has_the_limit_of_any_other() {
    #[derive(Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        _fields: serde_json::Value,
    }

    let payload = encode(&BTreeMap::from([("items", vec![7_u8; 33 << 18])]));
    assert!(decode_arguments::<Flattened>(payload, 0).is_err(), "the argument was accepted");
}

#[test]
fn value_in_an_untagged_argument_counts_once() {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Request {
        Create { _data: Value, _name: String },
        Replace { _data: Value, _id: u64 },
        Append { _data: Value },
    }

    fn decode_request(data: impl Serialize) -> Result<bool, String> {
        let request = decode_arguments(encode(&BTreeMap::from([("_data", data)])), 0)?;
        Ok(matches!(request, Request::Append { .. }))
    }

    assert_eq!(decode_request(vec![7_u8; 8 << 20]), Ok(true));
    assert_eq!(decode_request(vec![1000_u16; 3 << 20]), Ok(true));
    assert!(decode_request(vec![7_u8; 33 << 18]).unwrap_err().contains("more than 4194304 values"));
}

#[test]
fn named_fields_are_not_taken_by_position() {
    #[derive(Debug, Deserialize)]
    enum Request {
        Read { _length: u8, _offset: u8 },
    }

    for payload in [encode(&(1, 2)), encode(&vec![1_u8, 2])] {
        assert!(decode::<Duration>(&payload).unwrap_err().contains("invalid type: sequence"));
        let variant = [&b"\x81\xa4Read"[..], &payload].concat();
        assert!(decode::<Request>(&variant).unwrap_err().contains("invalid type: sequence"));
    }
}

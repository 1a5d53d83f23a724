//! Discovers the fields and variants of a type from its `Deserialize` implementation.
//!
//! A type reveals one level of its structure by the method that it calls on a deserializer. So it is deserialized once
//! for each nested value: a `Probe` follows a path of indexes to that value, records its `Shape`, and fails.

use std::any::type_name;
use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::{ParameterDescription, TypeDescription};

/// Ends the placeholder of a recursive type.
const MAX_PLACEHOLDER_CONTAINERS: usize = 64;

/// The structs and enums in the arguments and results of an interface.
#[derive(Default)]
pub struct TypeCollector {
    visited: HashSet<&'static str>,
    types: Vec<TypeDescription>,
}

impl TypeCollector {
    /// Adds `T` and the types that it contains.
    pub fn add<T: DeserializeOwned>(&mut self) {
        self.add_type(observe_value::<T>, &[]);
    }

    /// Adds the types in the fields of the argument struct `T`.
    pub fn add_arguments<T: DeserializeOwned>(&mut self) {
        self.describe_members(observe_value::<T>, &[], observe_value::<T>(&[]).shape);
    }

    /// Returns the types in the order of their names.
    pub fn finish(mut self) -> Vec<TypeDescription> {
        self.types.sort_by(|left, right| left.name.cmp(&right.name));
        self.types
    }

    /// Returns the name of the type at `path`.
    fn add_type(&mut self, observe: fn(&[usize]) -> Observed, path: &[usize]) -> String {
        let Observed { type_name, shape, .. } = observe(path);
        let name = remove_module_paths(type_name);
        if self.visited.insert(type_name) {
            let description = self.describe_members(observe, path, shape);
            if !matches!(shape, Shape::Anonymous(_) | Shape::Struct(["$messages", ..]))
                && !type_name.starts_with("core::result::")
            {
                self.types.push(TypeDescription { name: name.clone(), ..description });
            }
        }
        name
    }

    fn describe_members(&mut self, observe: fn(&[usize]) -> Observed, path: &[usize], shape: Shape) -> TypeDescription {
        let names = match shape {
            Shape::Anonymous(count) | Shape::Tuple(count) => vec![""; count],
            Shape::Struct(names) | Shape::Enum(names) => names.to_vec(),
        };
        let mut description = TypeDescription::default();
        for (index, name) in names.into_iter().map(String::from).enumerate() {
            let path = [path, &[index]].concat();
            if matches!(shape, Shape::Enum(_)) {
                let variant = self.describe_members(observe, &path, observe(&path).shape);
                description.variants.push(TypeDescription { name, ..variant });
            } else {
                description.fields.push(ParameterDescription { name, type_name: self.add_type(observe, &path) });
            }
        }
        description
    }
}

fn observe_value<T: DeserializeOwned>(path: &[usize]) -> Observed {
    let type_name = if path.is_empty() { type_name::<T>() } else { "_" };
    let mut observed = Observed { type_name, shape: Shape::Anonymous(0), placeholder_count: 0 };
    // A user's implementation may panic on a placeholder or on an error.
    _ = catch_unwind(AssertUnwindSafe(|| T::deserialize(Probe { path: Some(path), observed: &mut observed })));
    observed
}

/// Shortens `alloc::vec::Vec<build::Job>` to `Vec<Job>`. A type that serde generates has no useful name.
fn remove_module_paths(type_name: &str) -> String {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"_:".contains(character);
    if type_name.ends_with("__DeserializeWith") {
        return "_".into();
    }
    type_name.split_inclusive(is_delimiter).filter_map(|path| path.rsplit("::").next()).collect()
}

type Names = &'static [&'static str];

struct Observed {
    type_name: &'static str,
    shape: Shape,
    placeholder_count: usize,
}

#[derive(Clone, Copy)]
enum Shape {
    /// A scalar, option, sequence, tuple or map, with its number of member types. Its name describes it.
    Anonymous(usize),
    Tuple(usize),
    Struct(Names),
    Enum(Names),
}

struct Probe<'a> {
    /// `None` for a placeholder: a map key or tuple element that must be produced before the path can continue.
    path: Option<&'a [usize]>,
    observed: &'a mut Observed,
}

impl<'a> Probe<'a> {
    /// Records `shape` and fails at the end of the path. Otherwise returns the members through which it continues.
    fn enter<T>(mut self, shape: Shape) -> Result<Members<'a>, Error> {
        self = self.with_type_name::<T>();
        self.observed.placeholder_count += usize::from(self.path.is_none());
        match self.path {
            Some([]) => self.observed.shape = shape,
            _ if self.observed.placeholder_count > MAX_PLACEHOLDER_CONTAINERS => {}
            _ => return Ok(Members { parent: self, shape, next_index: 0 }),
        }
        Err(Error::custom("the probe has ended"))
    }

    /// Records the first name that is seen at the end of the path, which is that of the outermost type.
    fn with_type_name<T>(self) -> Self {
        if self.path == Some(&[]) && self.observed.type_name == "_" {
            self.observed.type_name = type_name::<T>();
        }
        self
    }
}

struct Members<'a> {
    parent: Probe<'a>,
    shape: Shape,
    next_index: usize,
}

impl Members<'_> {
    fn selected_index(&self) -> usize {
        self.parent.path.map_or(0, |path| path[0])
    }

    fn create_next_probe(&mut self) -> Probe<'_> {
        let path = self.parent.path.and_then(|path| path.strip_prefix(&[self.next_index]));
        self.next_index += 1;
        Probe { path, observed: self.parent.observed }
    }

    fn visit_next<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.create_next_probe().with_type_name::<S::Value>())
    }
}

macro_rules! deserialize_scalars {
    ($($visit:ident($($value:expr)?): $($method:ident)+;)+) => {$(
        deserialize_scalars!(@methods |visitor: V| visitor.$visit($($value)?), $($method)+);
    )+};
    (@methods $visit:expr, $($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.with_type_name::<V::Value>();
            $visit(visitor)
        }
    )+};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    deserialize_scalars! {
        visit_bool(false): deserialize_bool;
        visit_u8(1): deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_f32;
        visit_u8(1): deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f64;
        visit_str("0"): deserialize_char deserialize_str deserialize_string deserialize_identifier;
        visit_bytes(&[]): deserialize_bytes deserialize_byte_buf;
        visit_unit(): deserialize_unit deserialize_any deserialize_ignored_any;
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.enter::<V::Value>(Shape::Tuple(0)).and_then(|_| visitor.visit_unit())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.path.is_none() {
            return visitor.visit_none();
        }
        visitor.visit_some(self.enter::<V::Value>(Shape::Anonymous(1))?.create_next_probe())
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.enter::<V::Value>(Shape::Tuple(1))?.create_next_probe())
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(self.path.is_some());
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter::<V::Value>(Shape::Anonymous(count))?)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter::<V::Value>(Shape::Tuple(count))?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter::<V::Value>(Shape::Anonymous(2))?)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: Names, visitor: V) -> Result<V::Value, Error> {
        let members = self.enter::<V::Value>(Shape::Struct(fields))?;
        if members.parent.path.is_some() { visitor.visit_map(members) } else { visitor.visit_seq(members) }
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: Names, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_enum(self.enter::<V::Value>(Shape::Enum(variants))?)
    }
}

impl<'de> SeqAccess<'de> for Members<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        match self.shape {
            Shape::Anonymous(count) if self.next_index == count => Ok(None),
            _ => self.visit_next(seed).map(Some),
        }
    }
}

/// A map has one entry, and a struct only the selected field. A placeholder has none.
impl<'de> MapAccess<'de> for Members<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.parent.path.is_none() || self.next_index > 0 {
            return Ok(None);
        }
        let Shape::Struct(fields) = self.shape else { return self.visit_next(seed).map(Some) };
        self.next_index = self.selected_index();
        seed.deserialize(fields[self.next_index].into_deserializer()).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.visit_next(seed)
    }
}

impl<'a, 'de> EnumAccess<'de> for Members<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Probe<'a>), Error> {
        let Shape::Enum(names @ [_, ..]) = self.shape else { return Err(Error::custom("the enum has no variants")) };
        let variant = seed.deserialize(names[self.selected_index()].into_deserializer())?;
        Ok((variant, Probe { path: self.parent.path.map(|path| &path[1..]), ..self.parent }))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.enter::<S::Value>(Shape::Tuple(1))?.visit_next(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct("", count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}

//! Makes values of any serde type, by posing as its input.
//!
//! Each number and text follows from the names on its *path*, such as `/Release/outcome`, so a new field changes no other's value.
//! Options are `Some` unless they are `reserved`, and lists have one item.
//! A sample's *key* is the path of one variant. Enums off that path take their first.

use std::collections::{BTreeSet, VecDeque};

use serde::de::value::Error;
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};
use xxhash_rust::xxh3::xxh3_64;

type Names = &'static [&'static str];

struct Sampler<'a> {
    key: &'a str,
    path: String,
    /// Each enum that was met: its path, its name and its variants.
    enums: Vec<(String, &'static str, Names)>,
}

pub fn one<T: Deserialize<'static>>(key: &str) -> Result<T, Error> {
    T::deserialize(&mut Sampler::new(key))
}

/// Samples that together have every variant of every enum, each with its key.
pub fn all<T: Deserialize<'static>>() -> Result<Vec<(String, T)>, Error> {
    let (mut keys, mut met, mut samples) = (VecDeque::from(["/".to_owned()]), BTreeSet::new(), Vec::new());
    while let Some(key) = keys.pop_front() {
        let mut sampler = Sampler::new(&key);
        let value = T::deserialize(&mut sampler)?;
        for (path, _, variants) in sampler.enums.into_iter().filter(|&(_, name, variants)| met.insert((name, variants)))
        {
            keys.extend(variants[1..].iter().map(|variant| format!("{path}/{variant}/")));
        }
        samples.push((key, value));
    }
    Ok(samples)
}

impl<'a> Sampler<'a> {
    fn new(key: &'a str) -> Self {
        Self { key, path: String::new(), enums: Vec::new() }
    }

    fn hash(&self) -> u64 {
        xxh3_64(self.path.as_bytes())
    }

    fn text(&self) -> &'static str {
        &"abcdefghijklmnopqrstuvwxyz"[self.hash() as usize % 24..][..2]
    }

    fn within<R>(&mut self, name: &str, work: impl FnOnce(&mut Self) -> R) -> R {
        let len = self.path.len();
        self.path.extend(["/", name]);
        let result = work(self);
        self.path.truncate(len);
        result
    }

    fn numbered(&mut self, count: usize) -> Items<'_, 'a> {
        Items(self, (0..count).map(|place| place.to_string()).collect())
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit((self.hash() >> 1) as $type)
        }
    )*};
}

impl Deserializer<'static> for &mut Sampler<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32, deserialize_u64 visit_u64 u64,
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64, deserialize_u128 visit_u128 u128, deserialize_i128 visit_i128 i128,
    }

    serde::forward_to_deserialize_any!(<V: Visitor<'static>> char str string identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(self.text())
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.hash() & 1 == 1)
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.text().as_bytes())
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.path.ends_with("/reserved") { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        // An empty list. Its items have golden bytes of their own.
        if name == "Positional" {
            return visitor.visit_newtype_struct(serde::de::value::BytesDeserializer::new(&[0]));
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        // Raft refuses a membership whose `configs` name a voter that is not among its nodes.
        let len = if self.path.ends_with("/configs/0") { 0 } else { 1 };
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.numbered(len))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(self, _: &str, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.numbered(2))
    }

    fn deserialize_struct<V: Visitor<'static>>(self, _: &str, fields: Names, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, fields.iter().map(|&field| field.into()).collect()))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enums.push((self.path.clone(), name, variants));
        let chosen = variants.iter().find(|variant| self.key.starts_with(&format!("{}/{variant}/", self.path)));
        let variant = chosen.unwrap_or(&variants[0]);
        self.within(variant, |sampler| visitor.visit_enum(Variant(sampler, variant)))
    }
}

/// The parts of a value, by name.
struct Items<'s, 'a>(&'s mut Sampler<'a>, VecDeque<String>);

impl SeqAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.1.pop_front().map(|name| self.0.within(&name, |sampler| seed.deserialize(sampler))).transpose()
    }
}

impl MapAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows each key"))
    }
}

struct Variant<'s, 'a>(&'s mut Sampler<'a>, &'static str);

impl EnumAccess<'static> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl VariantAccess<'static> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_struct("", fields, visitor)
    }
}

//! A `serde` adapter that bounds the memory of all lists and maps of a message together.
//!
//! An element of a few bytes may take hundreds in memory, and lists nest, so neither the size of a frame nor a limit for
//! each list bounds that.

use std::{cell::Cell, fmt};

use serde::de::{self, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};

/// Wraps a deserializer, and each visitor, access and seed below it. It supports what `postcard` does.
pub(crate) struct Budgeted<'b, T> {
    inner: T,
    /// `None` once it is exceeded.
    free_bytes: &'b Cell<Option<usize>>,
    /// It visits a list or a map, and not the fields of a struct.
    is_collection: bool,
}

impl<'b, T> Budgeted<'b, T> {
    pub fn new(inner: T, free_bytes: &'b Cell<Option<usize>>) -> Self {
        Self { inner, free_bytes, is_collection: false }
    }

    fn wrap_child<U>(&self, inner: U) -> Budgeted<'b, U> {
        Budgeted::new(inner, self.free_bytes)
    }

    fn charge_element<V, E: de::Error>(&self, element: &V) -> Result<(), E> {
        if self.is_collection {
            self.free_bytes.set(self.free_bytes.get().and_then(|bytes| bytes.checked_sub(size_of_val(element).max(1))));
        }
        self.free_bytes.get().map(drop).ok_or_else(|| E::custom("the elements exceed their budget"))
    }
}

/// Forwards methods whose last parameter is a visitor.
macro_rules! forward_with_visitor {
    ($is_collection:literal: $($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = Budgeted { is_collection: $is_collection, ..self.wrap_child(visitor) };
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

macro_rules! forward_visits {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        fn $method<E: de::Error>(self, $($value: $type)?) -> Result<Self::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Budgeted<'_, D> {
    type Error = D::Error;

    forward_with_visitor!(true: deserialize_seq() deserialize_map());
    forward_with_visitor!(false:
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool() deserialize_char()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() deserialize_f32()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() deserialize_f64()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf() deserialize_option()
        deserialize_unit() deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize) deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names) deserialize_enum(name: &'static str, variants: Names)
    );

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Budgeted<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    forward_visits!(
        visit_bool(value: bool) visit_char(value: char) visit_f32(value: f32) visit_f64(value: f64) visit_none() visit_unit()
        visit_i8(value: i8) visit_i16(value: i16) visit_i32(value: i32) visit_i64(value: i64) visit_i128(value: i128)
        visit_u8(value: u8) visit_u16(value: u16) visit_u32(value: u32) visit_u64(value: u64) visit_u128(value: u128)
        visit_str(value: &str) visit_borrowed_str(value: &'de str) visit_string(value: String)
        visit_bytes(value: &[u8]) visit_borrowed_bytes(value: &'de [u8]) visit_byte_buf(value: Vec<u8>)
    );

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.inner.visit_some(Budgeted::new(deserializer, self.free_bytes))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(Budgeted::new(deserializer, self.free_bytes))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(Budgeted { inner: access, free_bytes: self.free_bytes, is_collection: self.is_collection })
    }

    fn visit_map<A: MapAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Budgeted { inner: access, free_bytes: self.free_bytes, is_collection: self.is_collection })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(Budgeted::new(access, self.free_bytes))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Budgeted<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(Budgeted::new(deserializer, self.free_bytes))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Budgeted<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let element = self.inner.next_element_seed(self.wrap_child(seed))?;
        element.iter().try_for_each(|element| self.charge_element(element)).map(|()| element)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Budgeted<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.wrap_child(seed))?;
        key.iter().try_for_each(|key| self.charge_element(key)).map(|()| key)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.inner.next_value_seed(self.wrap_child(seed))?;
        self.charge_element(&value).map(|()| value)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, 'b, A: EnumAccess<'de>> EnumAccess<'de> for Budgeted<'b, A> {
    type Error = A::Error;
    type Variant = Budgeted<'b, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        self.inner.variant_seed(seed).map(|(index, variant)| (index, Budgeted::new(variant, self.free_bytes)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Budgeted<'_, A> {
    type Error = A::Error;

    forward_with_visitor!(false: tuple_variant(length: usize) struct_variant(fields: Names));

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(Budgeted::new(seed, self.free_bytes))
    }
}

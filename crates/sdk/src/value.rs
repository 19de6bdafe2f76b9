//! Attribute values.

/// A list of attributes.
pub type Attributes<'a> = &'a [(&'a str, Value<'a>)];

/// OpenTelemetry's `AnyValue`, borrowed. It is encoded at once, so nothing needs to be owned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Empty,
    Text(&'a str),
    Bool(bool),
    Int(i64),
    Double(f64),
    Bytes(&'a [u8]),
    Array(&'a [Value<'a>]),
    Map(Attributes<'a>),
}

macro_rules! convert {
    ($($from:ty => |$value:ident| $to:expr;)*) => {$(
        impl<'a> From<$from> for Value<'a> {
            #[inline(always)]
            fn from($value: $from) -> Self {
                $to
            }
        }
    )*};
}

convert! {
    &'a str => |text| Value::Text(text);
    &'a String => |text| Value::Text(text);
    bool => |value| Value::Bool(value);
    i64 => |value| Value::Int(value);
    i32 => |value| Value::Int(value.into());
    u32 => |value| Value::Int(value.into());
    u16 => |value| Value::Int(value.into());
    usize => |value| Value::Int(value.try_into().unwrap_or(i64::MAX));
    f64 => |value| Value::Double(value);
    f32 => |value| Value::Double(value.into());
    &'a [u8] => |bytes| Value::Bytes(bytes);
    &'a [Value<'a>] => |values| Value::Array(values);
}

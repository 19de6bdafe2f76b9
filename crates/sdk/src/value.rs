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

impl Value<'_> {
    /// The protobuf tag of the `AnyValue`'s one field.
    #[inline(always)]
    pub(crate) fn tag(self) -> u8 {
        match self {
            Self::Empty => backtrail_span::inline::tag::NO_VALUE,
            Self::Text(_) => 1 << 3 | 2,
            Self::Bool(_) => 2 << 3,
            Self::Int(_) => 3 << 3,
            Self::Double(_) => 4 << 3 | 1,
            Self::Array(_) => 5 << 3 | 2,
            Self::Map(_) => 6 << 3 | 2,
            Self::Bytes(_) => 7 << 3 | 2,
        }
    }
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

//! The OTLP trace messages as tables, which drive the intake's readers and the API's writers.

/// The deepest nesting of messages, as in Google's protobuf libraries.
pub const MAX_DEPTH: usize = 100;

#[derive(Clone, Copy)]
pub enum Type {
    Text,
    /// Bytes of this length or none, which JSON writes in hex.
    Id(usize),
    /// Bytes, which JSON writes in base64.
    Bytes,
    Bool,
    Uint32,
    Int64,
    Fixed32,
    Fixed64,
    Double,
    /// With the names of its values, from zero.
    Enum(&'static [&'static str]),
    Message(&'static Message),
}

pub struct Field {
    pub number: u32,
    pub json_name: &'static str,
    pub of: Type,
    pub repeated: bool,
}

impl Field {
    /// Whether it can come after the field with the number `previous` in a canonical message.
    pub fn may_follow(&self, previous: u32) -> bool {
        previous < self.number || (previous == self.number && self.repeated)
    }
}

pub struct Message {
    /// In order of number.
    pub fields: &'static [Field],
    /// All its fields form one `oneof`, so a default value is still a value.
    pub one_of: bool,
}

impl Message {
    const fn new(fields: &'static [Field]) -> Self {
        Self { fields, one_of: false }
    }

    #[inline]
    pub fn field(&self, number: u32) -> Option<&'static Field> {
        // Nearly every message numbers its fields from one without gaps.
        let guess = self.fields.get(number as usize - 1).filter(|field| field.number == number);
        guess.or_else(|| self.fields.iter().find(|field| field.number == number))
    }
}

const fn one(number: u32, json_name: &'static str, of: Type) -> Field {
    Field { number, json_name, of, repeated: false }
}

const fn many(number: u32, json_name: &'static str, of: Type) -> Field {
    Field { number, json_name, of, repeated: true }
}

pub static REQUEST: Message = Message::new(&[many(1, "resourceSpans", Type::Message(&RESOURCE_SPANS))]);

pub static RESOURCE_SPANS: Message = Message::new(&[
    one(1, "resource", Type::Message(&RESOURCE)),
    many(2, "scopeSpans", Type::Message(&SCOPE_SPANS)),
    one(3, "schemaUrl", Type::Text),
    many(OLD_SCOPE_SPANS, "instrumentationLibrarySpans", Type::Message(&LIBRARY_SPANS)),
]);

/// The field in which OTLP 0.15 to 0.18 kept the form that `scopeSpans` had before.
pub const OLD_SCOPE_SPANS: u32 = 1000;

static LIBRARY_SPANS: Message = Message::new(&[
    one(1, "instrumentationLibrary", Type::Message(&SCOPE)),
    many(2, "spans", Type::Message(&SPAN)),
    one(3, "schemaUrl", Type::Text),
]);

pub static RESOURCE: Message = Message::new(&[
    many(1, "attributes", Type::Message(&KEY_VALUE)),
    one(2, "droppedAttributesCount", Type::Uint32),
    many(3, "entityRefs", Type::Message(&ENTITY_REF)),
]);

static ENTITY_REF: Message = Message::new(&[
    one(1, "schemaUrl", Type::Text),
    one(2, "type", Type::Text),
    many(3, "idKeys", Type::Text),
    many(4, "descriptionKeys", Type::Text),
]);

static SCOPE_SPANS: Message = Message::new(&[
    one(1, "scope", Type::Message(&SCOPE)),
    many(2, "spans", Type::Message(&SPAN)),
    one(3, "schemaUrl", Type::Text),
]);

pub static SCOPE: Message = Message::new(&[
    one(1, "name", Type::Text),
    one(2, "version", Type::Text),
    many(3, "attributes", Type::Message(&KEY_VALUE)),
    one(4, "droppedAttributesCount", Type::Uint32),
]);

const SPAN_KINDS: &[&str] = &[
    "SPAN_KIND_UNSPECIFIED",
    "SPAN_KIND_INTERNAL",
    "SPAN_KIND_SERVER",
    "SPAN_KIND_CLIENT",
    "SPAN_KIND_PRODUCER",
    "SPAN_KIND_CONSUMER",
];

pub static SPAN: Message = Message::new(&[
    one(1, "traceId", Type::Id(16)),
    one(2, "spanId", Type::Id(8)),
    one(3, "traceState", Type::Text),
    one(4, "parentSpanId", Type::Id(8)),
    one(5, "name", Type::Text),
    one(6, "kind", Type::Enum(SPAN_KINDS)),
    one(7, "startTimeUnixNano", Type::Fixed64),
    one(8, "endTimeUnixNano", Type::Fixed64),
    many(9, "attributes", Type::Message(&KEY_VALUE)),
    one(10, "droppedAttributesCount", Type::Uint32),
    many(11, "events", Type::Message(&EVENT)),
    one(12, "droppedEventsCount", Type::Uint32),
    many(13, "links", Type::Message(&LINK)),
    one(14, "droppedLinksCount", Type::Uint32),
    one(15, "status", Type::Message(&STATUS)),
    one(16, "flags", Type::Fixed32),
    one(17, "type", Type::Text),
]);

static EVENT: Message = Message::new(&[
    one(1, "timeUnixNano", Type::Fixed64),
    one(2, "name", Type::Text),
    many(3, "attributes", Type::Message(&KEY_VALUE)),
    one(4, "droppedAttributesCount", Type::Uint32),
]);

static LINK: Message = Message::new(&[
    one(1, "traceId", Type::Id(16)),
    one(2, "spanId", Type::Id(8)),
    one(3, "traceState", Type::Text),
    many(4, "attributes", Type::Message(&KEY_VALUE)),
    one(5, "droppedAttributesCount", Type::Uint32),
    one(6, "flags", Type::Fixed32),
]);

static STATUS: Message = Message::new(&[
    one(2, "message", Type::Text),
    one(3, "code", Type::Enum(&["STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"])),
]);

static KEY_VALUE: Message = Message::new(&[one(1, "key", Type::Text), one(2, "value", Type::Message(&ANY_VALUE))]);

static ANY_VALUE: Message = Message {
    fields: &[
        one(1, "stringValue", Type::Text),
        one(2, "boolValue", Type::Bool),
        one(3, "intValue", Type::Int64),
        one(4, "doubleValue", Type::Double),
        one(5, "arrayValue", Type::Message(&ARRAY)),
        one(6, "kvlistValue", Type::Message(&KEY_VALUE_LIST)),
        one(7, "bytesValue", Type::Bytes),
    ],
    one_of: true,
};

static ARRAY: Message = Message::new(&[many(1, "values", Type::Message(&ANY_VALUE))]);

static KEY_VALUE_LIST: Message = Message::new(&[many(1, "values", Type::Message(&KEY_VALUE))]);

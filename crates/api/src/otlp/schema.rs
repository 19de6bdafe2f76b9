//! The messages of OTLP that a stored span is made of.

#[derive(Clone, Copy)]
pub(crate) enum Type {
    Text,
    /// Bytes of this length, or none.
    Id(usize),
    Blob,
    Bool,
    Int64,
    Uint32,
    Enum(&'static [&'static str]),
    Fixed64,
    Fixed32,
    Double,
    Message(&'static Schema),
    /// A repeated message.
    List(&'static Schema),
    /// A repeated string.
    Texts,
    /// A field that stored bytes must not have.
    Forbidden,
}

impl Type {
    pub fn repeats(self) -> bool {
        matches!(self, Self::List(_) | Self::Texts)
    }
}

pub(crate) struct Schema {
    /// From field 1: the name in JSON and the type.
    fields: &'static [Option<(&'static str, Type)>],
    /// This is `AnyValue`: it has one field at most, and is the only message that can hold itself.
    pub is_value: bool,
    /// The field that holds the message's attributes, if a reader is ever given the message alone.
    pub attributes: u32,
}

impl Schema {
    const fn new(attributes: u32, fields: &'static [Option<(&'static str, Type)>]) -> Self {
        Self { fields, is_value: false, attributes }
    }

    #[inline]
    pub fn field(&self, number: u32) -> Option<(&'static str, Type)> {
        *self.fields.get(number as usize - 1)?
    }

    pub fn numbers(&self) -> impl Iterator<Item = (u32, Type)> {
        (1..).zip(self.fields).filter_map(|(number, field)| Some((number, field.as_ref()?.1)))
    }
}

const ATTRIBUTES: Option<(&str, Type)> = Some(("attributes", Type::List(&KEY_VALUE)));
const DROPPED_ATTRIBUTES: Option<(&str, Type)> = Some(("droppedAttributesCount", Type::Uint32));
const NAME: Option<(&str, Type)> = Some(("name", Type::Text));
const SPAN_ID: Option<(&str, Type)> = Some(("spanId", Type::Id(8)));
const TRACE_STATE: Option<(&str, Type)> = Some(("traceState", Type::Text));
const FLAGS: Option<(&str, Type)> = Some(("flags", Type::Fixed32));

const KINDS: &[&str] = &[
    "SPAN_KIND_UNSPECIFIED",
    "SPAN_KIND_INTERNAL",
    "SPAN_KIND_SERVER",
    "SPAN_KIND_CLIENT",
    "SPAN_KIND_PRODUCER",
    "SPAN_KIND_CONSUMER",
];
const CODES: &[&str] = &["STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"];

pub(crate) static SPAN: Schema = Schema::new(
    9,
    &[
        // The trace ID is added on the way out. One inside the span would move it to another trace.
        Some(("traceId", Type::Forbidden)),
        SPAN_ID,
        TRACE_STATE,
        Some(("parentSpanId", Type::Id(8))),
        NAME,
        Some(("kind", Type::Enum(KINDS))),
        Some(("startTimeUnixNano", Type::Fixed64)),
        Some(("endTimeUnixNano", Type::Fixed64)),
        ATTRIBUTES,
        DROPPED_ATTRIBUTES,
        Some(("events", Type::List(&EVENT))),
        Some(("droppedEventsCount", Type::Uint32)),
        Some(("links", Type::List(&LINK))),
        Some(("droppedLinksCount", Type::Uint32)),
        Some(("status", Type::Message(&STATUS))),
        FLAGS,
    ],
);

pub(crate) static RESOURCE: Schema =
    Schema::new(1, &[ATTRIBUTES, DROPPED_ATTRIBUTES, Some(("entityRefs", Type::List(&ENTITY)))]);

pub(crate) static SCOPE: Schema =
    Schema::new(3, &[NAME, Some(("version", Type::Text)), ATTRIBUTES, DROPPED_ATTRIBUTES]);

static EVENT: Schema = Schema::new(0, &[Some(("timeUnixNano", Type::Fixed64)), NAME, ATTRIBUTES, DROPPED_ATTRIBUTES]);

static LINK: Schema =
    Schema::new(0, &[Some(("traceId", Type::Id(16))), SPAN_ID, TRACE_STATE, ATTRIBUTES, DROPPED_ATTRIBUTES, FLAGS]);

static STATUS: Schema = Schema::new(0, &[None, Some(("message", Type::Text)), Some(("code", Type::Enum(CODES)))]);

static ENTITY: Schema = Schema::new(
    0,
    &[
        Some(("schemaUrl", Type::Text)),
        Some(("type", Type::Text)),
        Some(("idKeys", Type::Texts)),
        Some(("descriptionKeys", Type::Texts)),
    ],
);

static KEY_VALUE: Schema = Schema::new(0, &[Some(("key", Type::Text)), Some(("value", Type::Message(&ANY_VALUE)))]);

static ANY_VALUE: Schema = Schema {
    fields: &[
        Some(("stringValue", Type::Text)),
        Some(("boolValue", Type::Bool)),
        Some(("intValue", Type::Int64)),
        Some(("doubleValue", Type::Double)),
        Some(("arrayValue", Type::Message(&ARRAY))),
        Some(("kvlistValue", Type::Message(&MAP))),
        Some(("bytesValue", Type::Blob)),
    ],
    is_value: true,
    attributes: 0,
};

static ARRAY: Schema = Schema::new(0, &[Some(("values", Type::List(&ANY_VALUE)))]);

static MAP: Schema = Schema::new(0, &[Some(("values", Type::List(&KEY_VALUE)))]);

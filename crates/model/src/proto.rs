//! Scanning protobuf in place. Spans stay encoded from the application to the reader, so nothing on the way
//! decodes more than the fields that it needs.

/// One field's value. Groups, which OTLP never uses, count as malformed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Varint(u64),
    Fixed64(u64),
    Bytes(&'a [u8]),
    Fixed32(u32),
}

/// The fields of one message, as (number, value). Iteration stops at the first malformed field.
#[derive(Clone, Debug)]
pub struct Fields<'a> {
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn new(message: &'a [u8]) -> Self {
        Self { rest: message }
    }

    /// The bytes not read yet. After the last field it is empty, unless the message was malformed.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = (u32, Value<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if let &[tag @ 8..0x80, len @ ..0x80, ref rest @ ..] = self.rest
            && tag & 7 == 2
        {
            let (bytes, rest) = rest.split_at_checked(len.into())?;
            self.rest = rest;
            return Some((u32::from(tag >> 3), Value::Bytes(bytes)));
        }
        let mut rest = self.rest;
        let tag = u32::try_from(read_varint(&mut rest)?).ok().filter(|&tag| tag >= 8)?;
        let value = match tag & 7 {
            0 => Value::Varint(read_varint(&mut rest)?),
            1 => Value::Fixed64(u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?)),
            2 => {
                let len = usize::try_from(read_varint(&mut rest)?).ok()?;
                Value::Bytes(rest.split_off(..len)?)
            }
            5 => Value::Fixed32(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?)),
            _ => return None,
        };
        self.rest = rest;
        Some((tag >> 3, value))
    }
}

/// Every repeat of one length-delimited field.
#[inline]
pub fn repeated(message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    Fields::new(message).filter_map(move |field| match field {
        (found, Value::Bytes(bytes)) if found == number => Some(bytes),
        _ => None,
    })
}

#[inline]
pub fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte <= 1).then_some(value);
        }
    }
    None
}

#[inline]
pub fn write_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// The bytes that [`write_varint`] takes.
#[inline(always)]
pub fn varint_len(value: u64) -> usize {
    (((value | 1).ilog2() * 9 + 73) / 64) as usize
}

/// Writes the length of `out[start..]` before it, where one byte was left for that.
pub fn finish_length(out: &mut Vec<u8>, start: usize) {
    let end = out.len();
    if end - start < 0x80 {
        out[start - 1] = (end - start) as u8;
        return;
    }
    write_varint(out, (end - start) as u64);
    out[start - 1] = out.remove(end);
    let extra = out.len() - end;
    out[start..].rotate_right(extra);
}

/// Writes a field whose content `fill` appends. It is quickest for content of 128 bytes to 16 KiB, as most spans are.
#[inline]
pub fn write_long_field(out: &mut Vec<u8>, number: u32, fill: impl FnOnce(&mut Vec<u8>)) {
    write_varint(out, u64::from(number << 3 | 2));
    out.extend_from_slice(&[0; 2]);
    let start = out.len();
    fill(out);
    match out.len() - start {
        len @ 0x80..0x4000 => out[start - 2..start].copy_from_slice(&[len as u8 | 0x80, (len >> 7) as u8]),
        _ => {
            out.remove(start - 1);
            finish_length(out, start - 1);
        }
    }
}

#[inline]
pub fn write_field(out: &mut Vec<u8>, number: u32, value: Value<'_>) {
    let mut tag = |wire_type: u32| write_varint(out, u64::from(number << 3 | wire_type));
    match value {
        Value::Varint(value) => {
            tag(0);
            write_varint(out, value);
        }
        Value::Fixed64(value) => {
            tag(1);
            out.extend_from_slice(&value.to_le_bytes());
        }
        Value::Bytes(bytes) => {
            tag(2);
            write_varint(out, bytes.len() as u64);
            out.extend_from_slice(bytes);
        }
        Value::Fixed32(value) => {
            tag(5);
            out.extend_from_slice(&value.to_le_bytes());
        }
    }
}

/// The fields of an OTLP `Span` that Backtrail itself acts on. IDs are big-endian, as they are printed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpanHead<'a> {
    pub id: u64,
    pub parent: u64,
    pub name: &'a [u8],
    pub kind: u8,
    pub start_unix_ns: u64,
    pub end_unix_ns: u64,
    pub failed: bool,
    pub status_message: &'a [u8],
}

impl<'a> SpanHead<'a> {
    pub fn scan(span: &'a [u8]) -> Self {
        Self::scan_until(span, |_| false)
    }

    /// Stops once it has the name and both times, which usually come before the attributes.
    pub fn scan_timing(span: &'a [u8]) -> Self {
        Self::scan_until(span, |head| head.end_unix_ns != 0 && head.start_unix_ns != 0 && !head.name.is_empty())
    }

    #[inline(always)]
    fn scan_until(span: &'a [u8], is_enough: impl Fn(&Self) -> bool) -> Self {
        let id = |bytes: &[u8]| bytes.try_into().map_or(0, u64::from_be_bytes);
        let mut head = Self::default();
        for field in Fields::new(span) {
            match field {
                (2, Value::Bytes(bytes)) => head.id = id(bytes),
                (4, Value::Bytes(bytes)) => head.parent = id(bytes),
                (5, Value::Bytes(name)) => head.name = name,
                (6, Value::Varint(kind)) => head.kind = kind as u8,
                (7, Value::Fixed64(start)) => head.start_unix_ns = start,
                (8, Value::Fixed64(end)) => head.end_unix_ns = end,
                (15, Value::Bytes(status)) => head.read_status(status),
                _ => {}
            }
            if is_enough(&head) {
                break;
            }
        }
        head
    }

    /// Takes in an encoded `Status`.
    pub fn read_status(&mut self, status: &'a [u8]) {
        Fields::new(status).for_each(|field| match field {
            (2, Value::Bytes(message)) => self.status_message = message,
            (3, Value::Varint(code)) => self.failed = code == 2,
            _ => {}
        });
    }

    /// `None` where the start is zero or the end lies before it.
    pub fn duration_ns(&self) -> Option<u64> {
        self.end_unix_ns.checked_sub(self.start_unix_ns).filter(|_| self.start_unix_ns != 0)
    }
}

//! Random spans whose keys and texts are put together from the parts of secrets, and rules to redact them by.

use backtrail_model::proto::{Value, write_field};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub const RULES: [&str; 7] = [
    "redact = []",
    "redact = ['*token', '*password']",
    "redact = ['user.email', 'zone', 'straße']",
    "redact = ['user.*']\nredact_credentials = false",
    "redact = ['url.path']",
    "redact = ['exception.message']",
    "redact_credentials = false",
];
const KEYS: &str = "url.full url.query URL.Query http.target http.route url.path db.query.text exception.message \
    server.port http.response.status_code error size zone user user.email email api_key STRASSE x";
const PARTS: &str = r#"/v1/quotes /users/ada https://rates.internal ada:hunter2 @ :// : ? & ; # = ?zone= &page= ?token= &sig=
    ;PWD= ?tok en= user[password]= user%5Bpassword%5D= \u0026jwt= {token} " 500 true 0123456789abcdef0123
    %3F %3D %253D %40 %74oken 123e4567-e89b-12d3-a456-426614174000"#;

/// Spans of one layout, whose texts begin alike. They therefore share templates.
pub struct Spans {
    seed: u64,
}

/// Chooses what all the spans have by `same`, and the rest by `own`.
struct Writer<'a> {
    same: SmallRng,
    own: &'a mut SmallRng,
}

fn word(words: &'static str, random: &mut SmallRng) -> &'static [u8] {
    Vec::from_iter(words.split_whitespace()).choose(random).unwrap().as_bytes()
}

fn wrap(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, Value::Bytes(bytes));
    out
}

impl Spans {
    pub fn new(random: &mut SmallRng) -> Self {
        Self { seed: random.random() }
    }

    pub fn next(&self, own: &mut SmallRng) -> Vec<u8> {
        let (mut writer, mut span) = (Writer { same: SmallRng::seed_from_u64(self.seed), own }, wrap(2, &[7; 8]));
        span.extend(wrap(5, &writer.text()));
        for (number, value) in [(6, Value::Varint(writer.pick(4))), (7, Value::Fixed64(1)), (8, Value::Fixed64(2))] {
            write_field(&mut span, number, value);
        }
        for _ in 0..writer.pick(5) {
            span.extend(match writer.pick(20) {
                0 | 1 => wrap(11, &[wrap(2, &writer.text()), wrap(3, &writer.pair())].concat()),
                2 => wrap(13, &wrap(4, &writer.pair())),
                3 | 4 => wrap(15, &wrap(2, &writer.text())),
                5 => wrap(5, &writer.text()),
                6 => (0..70).flat_map(|_| wrap(9, &[wrap(1, b"x"), wrap(2, &[3 << 3, 1])].concat())).collect(),
                _ => wrap(9, &writer.pair()),
            });
        }
        if writer.pick(20) == 0 {
            let place = writer.own.random_range(0..span.len());
            span[place] = writer.own.random();
        }
        span
    }
}

impl Writer<'_> {
    fn pick(&mut self, below: u64) -> u64 {
        self.same.random_range(0..below)
    }

    fn text(&mut self) -> Vec<u8> {
        let mut text = Vec::from_iter((0..self.pick(4)).flat_map(|_| word(PARTS, &mut self.same)).copied());
        (0..self.pick(4)).for_each(|_| text.extend(word(PARTS, self.own)));
        text
    }

    fn pair(&mut self) -> Vec<u8> {
        let key = word(KEYS, &mut self.same);
        // The search reads only the start of so long a key.
        let key = if self.pick(40) == 0 { [&[b'x'; 1021], &b"url"[..], key].concat() } else { key.to_vec() };
        let value = match self.pick(20) {
            0 => wrap(5, &wrap(1, &wrap(1, &self.text()))),
            1 => wrap(6, &wrap(1, &self.pair())),
            2 => wrap(7, &self.text()),
            3 => [wrap(1, &self.text()), wrap(1, &self.text())].concat(),
            4..8 => [[3 << 3, 200, 1], [3 << 3, 244, 3]].choose(self.own).unwrap().to_vec(),
            _ => wrap(1, &self.text()),
        };
        match self.pick(20) {
            0 => [wrap(2, &value), wrap(1, &key)].concat(),
            1 => [wrap(1, b"x"), wrap(2, &value), wrap(1, &key)].concat(),
            _ => [wrap(1, &key), wrap(2, &value)].concat(),
        }
    }
}

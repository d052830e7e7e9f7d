//! Parsing and printing byte sizes, such as `"16MiB"`. Printing is exact, never rounded.

use bytesize::{ByteSize, GIB, KIB, MIB};
use serde::{Deserialize, Deserializer, Serializer};

pub(crate) fn serialize<S: Serializer>(bytes: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    if !serializer.is_human_readable() {
        return serializer.serialize_u64(*bytes);
    }
    let units = [(GIB, "GiB"), (MIB, "MiB"), (KIB, "KiB")];
    let (unit, name) =
        units.into_iter().find(|&(unit, _)| *bytes >= unit && bytes.is_multiple_of(unit)).unwrap_or((1, "B"));
    serializer.collect_str(&format_args!("{}{name}", bytes / unit))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    ByteSize::deserialize(deserializer).map(|size| size.as_u64())
}

/// For a size that may be absent, which is written `"unset"`.
pub(crate) mod optional {
    use serde::de::value::StrDeserializer;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    const UNSET: &str = "unset";

    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a size, such as \"4GiB\"")]
    enum Written {
        Bytes(u64),
        Text(String),
    }

    pub(crate) fn serialize<S: Serializer>(bytes: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        match bytes {
            _ if !serializer.is_human_readable() => bytes.serialize(serializer),
            Some(bytes) => super::serialize(bytes, serializer),
            None => serializer.serialize_str(UNSET),
        }
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
        if !deserializer.is_human_readable() {
            return Option::deserialize(deserializer);
        }
        match Written::deserialize(deserializer)? {
            Written::Bytes(bytes) => Ok(Some(bytes)),
            Written::Text(text) if text == UNSET => Ok(None),
            Written::Text(text) => super::deserialize(StrDeserializer::new(&text)).map(Some),
        }
    }
}

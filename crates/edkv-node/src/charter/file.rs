//! The charter in the data directory: a line with a CRC-32 in hex, and then the charter in JSON.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use super::Charter;

const FILE_NAME: &str = "charter";

impl Charter {
    /// The charter in a data directory. One that is damaged is no loss, because every node has a copy.
    pub(crate) fn load(data: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(data.join(FILE_NAME)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                return Ok(None);
            }
            read => read?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let intact = text.split_once('\n').filter(|(checksum, json)| *checksum == checksum_of(json));
        let charter = intact.and_then(|(_, json)| serde_json::from_str(json).ok());
        if charter.is_none() {
            tracing::warn!("the file `{FILE_NAME}` in the data directory is damaged, and will be written again");
        }
        Ok(charter)
    }

    /// Replaces the one in a data directory, atomically and durably.
    pub(crate) fn save(&self, data: &Path) -> io::Result<()> {
        let (json, draft) = (serde_json::to_string(self)?, data.join(FILE_NAME).with_extension("draft"));
        let mut file = File::create(&draft)?;
        file.write_all(format!("{}\n{json}", checksum_of(&json)).as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, data.join(FILE_NAME))?;
        File::open(data)?.sync_all()
    }
}

fn checksum_of(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}

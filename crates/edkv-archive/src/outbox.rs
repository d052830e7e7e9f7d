//! The objects of one keeper, from when their first piece is added until the bucket has them.

use std::collections::BTreeMap;

use bytes::Bytes;
use edkv_cluster::ClusterId;

use crate::catalog::path_of_object;
use crate::format::{Name, Piece, Volume, seal};

/// How many objects are sent at once.
const UPLOADS_AT_ONCE: usize = 8;

/// An object that the host must store. It then calls [`Keeper::report`](crate::Keeper::report).
pub struct Upload {
    /// What to report.
    pub number: u64,
    /// Where to store it.
    pub path: String,
    /// The object.
    pub bytes: Bytes,
}

struct Unstored {
    path: String,
    bytes: Bytes,
    is_under_way: bool,
}

pub(crate) struct Outbox {
    cluster: ClusterId,
    /// The object that takes the next piece.
    open: Name,
    pieces: Vec<Piece>,
    /// By number. The keeper bounds their size.
    unstored: BTreeMap<u64, Unstored>,
    unstored_bytes: usize,
}

impl Outbox {
    pub(crate) fn new(cluster: ClusterId, open: Name) -> Self {
        Self { cluster, open, pieces: Vec::new(), unstored: BTreeMap::new(), unstored_bytes: 0 }
    }

    pub(crate) fn open(&self) -> Name {
        self.open
    }

    pub(crate) fn add(&mut self, piece: Piece) {
        self.pieces.push(piece);
    }

    /// Closes the open object, unless it is empty.
    pub(crate) fn close(&mut self) {
        if !self.pieces.is_empty() {
            let path = path_of_object(self.cluster, self.open);
            let bytes = Bytes::from(seal(&path, &std::mem::take(&mut self.pieces)));
            self.unstored_bytes += bytes.len();
            self.unstored.insert(self.open.number, Unstored { path, bytes, is_under_way: false });
            self.open.number += 1;
        }
    }

    /// Puts later objects in `volume`. The open object must be empty.
    pub(crate) fn turn_to(&mut self, volume: Volume) {
        self.open.volume = volume;
    }

    /// How many closed objects the bucket lacks, and their size.
    pub(crate) fn backlog(&self) -> (usize, usize) {
        (self.unstored.len(), self.unstored_bytes)
    }

    pub(crate) fn has_stored_all_before(&self, number: u64) -> bool {
        self.unstored.range(..number).next().is_none()
    }

    pub(crate) fn next_upload(&mut self) -> Option<Upload> {
        let (&number, object) = self.unstored.iter_mut().take(UPLOADS_AT_ONCE).find(|(_, it)| !it.is_under_way)?;
        object.is_under_way = true;
        Some(Upload { number, path: object.path.clone(), bytes: object.bytes.clone() })
    }

    pub(crate) fn report(&mut self, number: u64, is_stored: bool) {
        if is_stored {
            self.unstored_bytes -= self.unstored.remove(&number).map_or(0, |it| it.bytes.len());
        } else if let Some(object) = self.unstored.get_mut(&number) {
            object.is_under_way = false;
        }
    }
}

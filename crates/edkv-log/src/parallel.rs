//! Working on many files side by side: a log's at a start, and a backup's.

use parking_lot::Mutex;

/// The results of `work` for all `items`, in order. No item begins after one has failed. With one thread, everything
/// happens on the caller's.
///
/// Each thread lends `work` a buffer, since fresh memory costs more than reading into it does.
pub fn map<T: Sync, Buffer: Default, R: Send, E: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T, &mut Buffer) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let waiting = Mutex::new(items.iter().enumerate());
    let work_on = || {
        let (unclaimed, mut buffer) = (std::iter::from_fn(|| waiting.lock().next()), Buffer::default());
        let give_up = |_: &E| waiting.lock().by_ref().for_each(drop);
        Vec::from_iter(unclaimed.map(|(index, item)| (index, work(item, &mut buffer).inspect_err(give_up))))
    };
    let mut results = match threads.min(items.len()) {
        0 | 1 => work_on(),
        threads => std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work_on)));
            threads.into_iter().flat_map(|thread| thread.join().expect("the work does not panic")).collect()
        }),
    };
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_are_in_order_and_the_first_failure_ends_the_work() {
        let items = Vec::from_iter(0..1000);
        for threads in [0, 1, 8] {
            assert_eq!(map(threads, &items, |&item, (): &mut ()| Ok::<_, ()>(item)).as_ref(), Ok(&items));
            let begun = Mutex::new(0);
            let fail_from_5 = |&item: &usize, (): &mut ()| {
                *begun.lock() += 1;
                if item < 5 { Ok(()) } else { Err(item) }
            };
            assert_eq!(map(threads, &items, fail_from_5), Err(5));
            assert!(*begun.lock() <= 5 + threads.max(1));
        }
    }
}

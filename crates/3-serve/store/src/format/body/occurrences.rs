//! Which traces of a part have each service, operation or instance: the raw material of the index.

/// Items are small numbers.
#[derive(Default)]
pub(super) struct Occurrences {
    /// For each item: how many traces have it, and the last of them, counted from one.
    items: Vec<(u32, u32)>,
    /// Each trace's distinct items, and where they end.
    noted: Vec<u32>,
    ends: Vec<u32>,
}

impl Occurrences {
    #[inline]
    pub fn note(&mut self, item: u32) {
        if item as usize >= self.items.len() {
            self.items.resize(item as usize + 1, (0, 0));
        }
        let (trace, (traces, last_trace)) = (self.ends.len() as u32 + 1, &mut self.items[item as usize]);
        let is_new = std::mem::replace(last_trace, trace) != trace;
        *traces += u32::from(is_new);
        // Cheaper than a branch that cannot be predicted.
        self.noted.push(item);
        self.noted.truncate(self.noted.len() - usize::from(!is_new));
    }

    pub fn end_trace(&mut self) {
        self.ends.push(self.noted.len() as u32);
    }

    /// For each item its rows, in order. `turns` says for each row when its trace was noted.
    pub fn rows(&self, turns: &[usize]) -> Vec<Vec<u32>> {
        let mut rows: Vec<Vec<u32>> =
            self.items.iter().map(|&(traces, _)| Vec::with_capacity(traces as usize)).collect();
        for (row, &turn) in (0..).zip(turns) {
            self.noted[run(&self.ends, turn)].iter().for_each(|&item| rows[item as usize].push(row));
        }
        rows
    }
}

/// One of several runs that follow each other, given their ends.
pub(super) fn run(ends: &[u32], number: usize) -> std::ops::Range<usize> {
    number.checked_sub(1).map_or(0, |previous| ends[previous] as usize)..ends[number] as usize
}

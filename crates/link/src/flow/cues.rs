//! Evidence besides the gap. Each kind sorts moves into a few values, and learns how much likelier each value makes one.

use crate::model::Class;
use crate::x;

pub const KINDS: usize = 4;
pub const ORDER: usize = 0;
pub const NEIGHBOUR: usize = 1;
pub const CONNECTION: usize = 2;
pub const THREAD: usize = 3;
const VALUES: usize = 32;

/// A value of each kind.
pub type Cues = [u8; KINDS];

#[derive(Clone)]
pub struct Table {
    /// Fading counts: of the moves that timing alone expected, and of those believed in the end.
    expected: [[f32; VALUES]; KINDS],
    believed: [[f32; VALUES]; KINDS],
    pub ratios: [[f32; VALUES]; KINDS],
    fresh: f32,
}

impl Default for Table {
    fn default() -> Self {
        Table { expected: [[0.0; _]; _], believed: [[0.0; _]; _], ratios: [[1.0; _]; _], fresh: 0.0 }
    }
}

impl Table {
    #[inline]
    pub fn ratio(&self, cues: Cues) -> f32 {
        (0..KINDS).map(|kind| self.ratios[kind][usize::from(cues[kind]) % VALUES]).product()
    }

    fn fit(&mut self, prior: &[[f32; VALUES]; KINDS]) {
        let total: f32 = self.believed[0].iter().sum();
        let kept =
            x!("CM", 2000.0).min(50.0 + total) / (x!("CM", 2000.0).min(50.0 + total) + std::mem::take(&mut self.fresh));
        for kind in 0..KINDS {
            if x!("CUES", 255.0) as u32 >> kind & 1 == 0 {
                continue;
            }
            for value in 0..VALUES {
                let (believed, expected) = (&mut self.believed[kind][value], &mut self.expected[kind][value]);
                let weight = x!("CW", 3.0);
                self.ratios[kind][value] =
                    ((*believed + weight * prior[kind][value]) / (*expected + weight)).max(x!("CMIN", 0.003));
                (*believed, *expected) = (kept * *believed, kept * *expected);
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct CueTables {
    pub process: Table,
    /// Responses first, and then calls by class.
    pub tables: Vec<Table>,
}

fn place(class: Class) -> usize {
    if class.is_response() { 0 } else { usize::from(class.0) + 1 }
}

impl CueTables {
    pub fn of(&self, class: Class) -> &Table {
        self.tables.get(place(class)).unwrap_or(&self.process)
    }

    pub fn observe(&mut self, class: Class, cues: Cues, expected: f32, believed: f32) {
        if self.tables.len() <= place(class) {
            self.tables.resize(place(class) + 1, Table { ratios: self.process.ratios, ..Table::default() });
        }
        for table in [&mut self.process, &mut self.tables[place(class)]] {
            table.fresh += believed;
            for kind in 0..KINDS {
                table.expected[kind][usize::from(cues[kind])] += expected;
                table.believed[kind][usize::from(cues[kind])] += believed;
            }
        }
    }

    pub fn fit(&mut self) {
        if self.process.fresh > 10.0 {
            self.process.fit(&[[1.0; VALUES]; KINDS]);
        }
        self.tables.iter_mut().filter(|table| table.fresh > 10.0).for_each(|table| table.fit(&self.process.ratios));
    }
}

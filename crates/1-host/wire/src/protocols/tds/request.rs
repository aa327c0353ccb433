//! What a client's message asks for (MS-TDS 2.2.6).

use crate::cursor::{Cursor, require};
use crate::names::Subject;
use crate::parser::Step;
use crate::sql::{self, Dialect, Prepared, Statement};
use crate::{Findings, listed};

pub(super) const BATCH: u8 = 1;
pub(super) const RPC: u8 = 3;
pub(super) const BULK_LOAD: u8 = 7;
pub(super) const TRANSACTION: u8 = 14;

/// The procedures that may be called by number, from 1.
const PROCEDURES: &str = "sp_cursor sp_cursoropen sp_cursorprepare sp_cursorexecute sp_cursorprepexec \
    sp_cursorunprepare sp_cursorfetch sp_cursoroption sp_cursorclose sp_executesql sp_prepare sp_execute sp_prepexec \
    sp_prepexecrpc sp_unprepare";
const BY_NUMBER: u64 = 0xffff;

const INTN: u64 = 0x26;
const NTEXT: u64 = 0x63;
const NVARCHAR: u64 = 0xe7;
const COLLATION_BYTES: u64 = 5;

pub(super) struct Request {
    pub statement: Statement,
    /// One byte for each character.
    pub text: Vec<u8>,
    /// The reply will give a handle for this.
    pub prepares: Option<Statement>,
}

impl From<Statement> for Request {
    fn from(statement: Statement) -> Self {
        Request { statement, text: Vec::new(), prepares: None }
    }
}

/// The size of the headers with which a message begins since version 7.2.
pub(super) fn headers_bytes(message: &[u8]) -> Result<u64, Step> {
    let mut cursor = Cursor::new(message);
    let total = cursor.little_endian(4)?;
    require((10..4096).contains(&total))?;
    require((6..=total - 4).contains(&cursor.little_endian(4)?))?;
    require((1..=3).contains(&cursor.little_endian(2)?)).map(|()| total)
}

/// From UTF-16. What is not ASCII stays so.
fn narrowed(wide: &[u8]) -> Vec<u8> {
    wide.as_chunks().0.iter().map(|&[low, high]| if high == 0 { low } else { 0xff }).collect()
}

/// An integer's bytes, or a text's with whether it goes on. A null has none.
fn parameter(cursor: &mut Cursor) -> Result<(Vec<u8>, bool), Step> {
    let name_characters = cursor.number(1)?;
    // The name is followed by flags.
    cursor.take(2 * name_characters + 1)?;
    let mut value = Vec::new();
    let mut add = |cursor: &mut Cursor, bytes: u64| {
        let part = cursor.take(bytes.min(cursor.rest.len() as u64)).unwrap_or_default();
        value.extend(part);
        (part.len() as u64) < bytes
    };
    let bytes = match cursor.number(1)? {
        INTN => cursor.take(2)?[1].into(),
        NTEXT => {
            cursor.take(4 + COLLATION_BYTES)?;
            (cursor.little_endian(4)? as i32).max(0) as u64
        }
        NVARCHAR if cursor.take(2 + COLLATION_BYTES)?[..2] != [0xff; 2] => cursor.little_endian(2)? % 0xffff,
        // A text of any length comes in chunks.
        NVARCHAR => {
            let mut chunk = if cursor.little_endian(8)? == u64::MAX { Ok(0) } else { cursor.little_endian(4) };
            while let Ok(bytes @ 1..) = chunk {
                add(cursor, bytes);
                chunk = cursor.little_endian(4);
            }
            return Ok((value, chunk.is_err()));
        }
        _ => return Err(Step::Invalid),
    };
    let is_cut = add(cursor, bytes);
    Ok((value, is_cut))
}

impl Request {
    /// `is_cut` says that the message goes on.
    pub fn read(kind: u8, message: &[u8], is_cut: bool, prepared: &mut Prepared, findings: &mut Findings) -> Request {
        let headers = match headers_bytes(message) {
            Err(Step::NeedMore) if is_cut => return Statement::from(sql::OTHER).into(),
            headers => headers.unwrap_or(0),
        };
        let body = message.get(headers as usize..).unwrap_or_default();
        let name = match (kind, body) {
            (BATCH, _) => return Request::of_text(body, is_cut, findings),
            (RPC, _) if let Ok(request) = Request::of_procedure(Cursor::new(body), prepared, findings) => {
                return request;
            }
            (TRANSACTION, [5, 0, ..]) => "BEGIN",
            (TRANSACTION, [7, 0, ..]) => "COMMIT",
            (TRANSACTION, [8, 0, ..]) => "ROLLBACK",
            (TRANSACTION, [9, 0, ..]) => "SAVEPOINT",
            _ => sql::OTHER,
        };
        Statement::from(name).into()
    }

    fn of_text(wide: &[u8], is_cut: bool, findings: &mut Findings) -> Request {
        let text = narrowed(wide);
        Request { statement: Statement::read(&text, is_cut, Dialect::Transact, findings), text, prepares: None }
    }

    /// Of several calls in one message, the first.
    fn of_procedure(mut cursor: Cursor, prepared: &mut Prepared, findings: &mut Findings) -> Result<Request, Step> {
        let procedure = match cursor.little_endian(2)? {
            BY_NUMBER => {
                let index = cursor.little_endian(2)?.wrapping_sub(1) as usize;
                PROCEDURES.split_ascii_whitespace().nth(index).ok_or(Step::Invalid)?
            }
            characters => {
                let mut name = narrowed(cursor.take(2 * characters)?);
                name.retain(|byte| !b"[]\"".contains(byte));
                let name = name.rsplit(|byte| *byte == b'.').next().unwrap_or_default();
                let Some(procedure) = listed(name, PROCEDURES) else {
                    return Ok(Statement::named(findings.names.of("EXEC", Subject::Table, name)).into());
                };
                procedure
            }
        };
        // Its options.
        cursor.take(2)?;
        let mut nth = |index: usize| (0..index).try_fold(parameter(&mut cursor)?, |_, _| parameter(&mut cursor));
        let (text_index, prepares, runs) = match procedure {
            "sp_executesql" => (0, false, true),
            "sp_cursoropen" => (1, false, true),
            "sp_prepare" | "sp_cursorprepare" => (2, true, false),
            "sp_prepexec" => (2, true, true),
            "sp_cursorprepexec" => (3, true, true),
            "sp_execute" | "sp_cursorexecute" => return Ok(prepared.get(&nth(0)?.0, findings).into()),
            "sp_unprepare" | "sp_cursorunprepare" => {
                prepared.remove(&nth(0)?.0);
                return Ok(Statement::from("DEALLOCATE").into());
            }
            "sp_cursorfetch" => return Ok(Statement::from("FETCH").into()),
            "sp_cursorclose" => return Ok(Statement::from("CLOSE").into()),
            _ => return Err(Step::Invalid),
        };
        let (text, is_cut) = nth(text_index)?;
        let Request { statement, text, .. } = Request::of_text(&text, is_cut, findings);
        let prepares = prepares.then(|| statement.clone());
        Ok(Request { statement: if runs { statement } else { statement.preparation() }, text, prepares })
    }
}

//! Record files from end to end, through the real linker and assembler.

mod cases;
mod files;
mod losses;
mod replay;
mod scene;
mod unrecorded;

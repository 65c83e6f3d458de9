//! Byte patterns by which the simulation finds its own data in write sets and rows, without
//! knowing the kernel's schema.

const DIGIT_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub struct Marker(&'static str);

impl Marker {
    /// In a log record, which commits if and only if its delivery does.
    pub const EXECUTION: Self = Self("#execution=");
    /// In the arguments of a message.
    pub const MESSAGE: Self = Self("#message=");

    pub fn format_id(self, id: u32) -> String {
        format!("{}{id:0DIGIT_COUNT$x}", self.0)
    }

    pub fn find_ids(self, bytes: &[u8]) -> impl Iterator<Item = u32> {
        memchr::memmem::find_iter(bytes, self.0).map(move |offset| {
            let digits = String::from_utf8_lossy(&bytes[offset + self.0.len()..][..DIGIT_COUNT]);
            u32::from_str_radix(&digits, 16).expect("a marker ends with its ID")
        })
    }
}

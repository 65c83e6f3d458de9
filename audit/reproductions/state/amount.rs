// v2 converts `Amount` from units to cents.
#[cfg(feature = "v1")]
#[data]
pub struct Amount(u64);

#[cfg(feature = "v2")]
#[data]
pub struct AmountV1(u64);

#[cfg(feature = "v2")]
#[data(version = 2, previous = AmountV1)]
pub struct Amount(u64);

#[cfg(feature = "v2")]
impl From<AmountV1> for Amount {
    fn from(units: AmountV1) -> Self {
        Self(units.0 * 100)
    }
}

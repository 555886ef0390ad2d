use datafusion::logical_expr::TableScan;
pub struct Reference {
    pub input: usize,
}
impl Reference {
    pub fn of(_: &TableScan) -> &Self {
        &Self { input: 0 }
    }
}

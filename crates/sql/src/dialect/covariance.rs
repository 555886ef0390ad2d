//! CORR, COVAR and the regression aggregates, kept as [`super::variance`] keeps one column.
//!
//! DataFusion's subtract each row that leaves a sliding frame, and give NULL where DuckDB divides zero by zero.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};

use super::sliding::{Sliding, Total};
use super::variance::Spread;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Covariance(&'static str);

impl Covariance {
    pub const ALL: [Self; 11] = [
        Self("steady_corr"),
        Self("steady_covar_pop"),
        Self("steady_covar_samp"),
        Self("steady_regr_slope"),
        Self("steady_regr_intercept"),
        Self("steady_regr_r2"),
        Self("steady_regr_avgx"),
        Self("steady_regr_avgy"),
        Self("steady_regr_sxx"),
        Self("steady_regr_syy"),
        Self("steady_regr_sxy"),
    ];

    /// The one that stands in for a function of DataFusion's.
    pub fn instead_of(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|ours| ours.0.strip_prefix("steady_") == Some(name))
    }

    fn of(self, Pairs { y, x, products }: Pairs) -> Option<f64> {
        let (slope, correlation) = (products / x.squares, products / (x.squares.sqrt() * y.squares.sqrt()));
        let (mean_x, mean_y) = (x.origin + x.mean, y.origin + y.mean);
        Some(match self.0.trim_start_matches("steady_") {
            _ if x.count == 0.0 => return None,
            "corr" => correlation,
            "covar_pop" => products / x.count,
            "covar_samp" if x.count > 1.0 => products / (x.count - 1.0),
            "regr_slope" => slope,
            "regr_intercept" if x.squares != 0.0 => mean_y - slope * mean_x,
            "regr_r2" if x.squares != 0.0 && y.squares == 0.0 => 1.0,
            "regr_r2" if x.squares != 0.0 => correlation * correlation,
            "regr_avgx" => mean_x,
            "regr_avgy" => mean_y,
            "regr_sxx" => x.squares,
            "regr_syy" => y.squares,
            "regr_sxy" => products,
            _ => return None,
        })
    }
}

impl AggregateUDFImpl for Covariance {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        static TWO: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![DataType::Float64; 2], Volatility::Immutable));
        &TWO
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| Arc::new(Field::new(format!("{}[{part}]", args.name), DataType::Float64, true));
        Ok((0..PARTS).map(field).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Running { wanted: *self, pairs: Pairs::default() }))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let wanted = *self;
        Ok(Sliding::giving(move |pairs| wanted.of(pairs)))
    }
}

/// The numbers in [`Pairs`], whose two counts are the same.
const PARTS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
struct Pairs {
    y: Spread,
    x: Spread,
    /// Of the deviations from the two means.
    products: f64,
}

impl Total for Pairs {
    fn each(columns: &[ArrayRef]) -> impl Iterator<Item = Self> {
        let [ys, xs] = [0, 1].map(|at| columns[at].as_primitive::<Float64Type>());
        ys.iter().zip(xs).filter_map(|(y, x)| {
            let (y, x) = (Spread::of(y?), Spread::of(x?));
            Some(Self { y, x, products: y.squares + x.squares })
        })
    }

    fn and(self, other: Self) -> Self {
        let mut products = self.products + other.products;
        if self.x.count > 0.0 && other.x.count > 0.0 {
            let weight = self.x.count * other.x.count / (self.x.count + other.x.count);
            products += self.y.gap(other.y) * self.x.gap(other.x) * weight;
        }
        Self { y: self.y.and(other.y), x: self.x.and(other.x), products }
    }
}

#[derive(Debug)]
struct Running {
    wanted: Covariance,
    pairs: Pairs,
}

impl Accumulator for Running {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.pairs = Pairs::each(values).fold(self.pairs, Pairs::and);
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let Pairs { y, x, products } = self.pairs;
        let parts: [_; PARTS] = [x.count, products, y.origin, y.mean, y.squares, x.origin, x.mean, x.squares];
        Ok(parts.map(ScalarValue::from).into())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for row in 0..states[0].len() {
            let part = |at: usize| states[at].as_primitive::<Float64Type>().value(row);
            let spread =
                |at| Spread { count: part(0), origin: part(at), mean: part(at + 1), squares: part(at + 2) };
            self.pairs = self.pairs.and(Pairs { y: spread(2), x: spread(5), products: part(1) });
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.wanted.of(self.pairs).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

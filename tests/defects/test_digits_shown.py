"""What Python writes of an estimate holds its true value."""

from ballpark import Estimate


def test_a_certain_value_keeps_its_cents():
    value = 123456789.96
    assert str(Estimate(value, value, value)) == "123,456,789.96 ± 0"
    assert str(Estimate(value, value, None)) == "≥ 123,456,789.96"


def test_a_value_at_one_end_of_its_bounds_is_written_as_that_end():
    assert str(Estimate(12593.12, 12593.12, 1234567.0)) == "≥ 12,593.12 ≤ 1,300,000"
    assert str(Estimate(113.58, 81.85, 113.58)) == "≤ 113.58 ≥ 81"

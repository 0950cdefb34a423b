"""The parts of bench/capacity."""

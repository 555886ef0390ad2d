"""What a scenario is given to work with."""

import random
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster
from record import Recorder


@dataclass(frozen=True)
class Scene:
    binary: Path
    # In memory, and gone when the scenario ends.
    scratch: Path
    record: Recorder
    # The seed fixes the data, the faults and what each client does, but not how they interleave.
    seed: int
    dice: random.Random
    short: bool
    # The least seconds that a fault lasts.
    hold: float

    def start(self, flags: str) -> Cluster:
        return Cluster(self.binary, self.scratch / "cluster", flags)

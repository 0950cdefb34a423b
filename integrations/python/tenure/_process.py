"""State that a forked child must not share with its parent."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class ProcessLocal(Generic[T]):
    """One value per process. It compares process ids, because a server written in C may skip Python's fork hooks."""

    def __init__(self, value: T, create_child_value: Callable[[], T]) -> None:
        self._create_child_value = create_child_value
        self._values = {os.getpid(): value}

    def get(self) -> T:
        """Takes no mutex, because another thread may have held it at the fork."""
        process_id = os.getpid()
        if process_id not in self._values:
            self._values.setdefault(process_id, self._create_child_value())
            for ancestor_id in set(self._values) - {process_id}:
                self._values.pop(ancestor_id, None)
        return self._values[process_id]

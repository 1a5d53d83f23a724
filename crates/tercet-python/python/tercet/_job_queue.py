"""Decides which waiting job of a thread pool gets the next thread."""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

# A caller gets a thread only while it has fewer than this many for each free one: at most 3/4 of what others leave.
_THREADS_PER_FREE_THREAD = 3
# Additional threads let a pool grow to this size.
_MAX_TOTAL_THREAD_COUNT = 1024
# A caller's jobs for which gifts wait count as those of another caller, whose name has this suffix.
_GIFT_SUFFIX = "/gifts"
# Each of those jobs delays a recipient, so they can replace more than one stalled thread.
_MAX_GIFT_REPLACEMENT_COUNT = 16
# After this time, a caller without a thread no longer waits for callers that have several.
_MAX_WAIT_SECONDS = 1
# One job that runs for very long must not starve its traffic class afterwards.
_MAX_CHARGE_SECONDS = 5


class Job(NamedTuple):
    run: Callable[[], object]
    is_delaying_gift: Callable[[], bool]
    queued_at: float


@dataclass
class _TrafficClass:
    weight: int
    # In the order of the callers' turns.
    waiting_jobs: OrderedDict[str, deque[Job]] = field(default_factory=OrderedDict)
    # Of the callers that have a thread.
    admitted_counts: Counter[str] = field(default_factory=Counter)
    admitted_count: int = 0
    # The thread time that it has used, over its weight.
    virtual_time: float = 0


@dataclass
class Admission:
    job: Job | None
    caller: str
    traffic_class: _TrafficClass
    is_additional: bool

    def run_job(self) -> None:
        assert self.job is not None
        self.job.run()


class JobQueue:
    """Shares threads among traffic classes by weight, and among the callers of a class in turn. It is not thread-safe.

    A class's share is its part of the threads, rounded up. It gets more only while no class waits below its own share,
    so the length of its jobs does not matter. Virtual time decides within the shares, and so divides a small pool.

    With `has_additional_threads`, a caller without a thread can get one beyond `max_thread_count`: in place of a
    stalled job's, or after a long wait if fewer callers of its class have a thread than its share allows.
    """

    def __init__(self, max_thread_count: int, has_additional_threads: bool) -> None:
        self.admitted_count = 0
        self.stalled_count = 0
        self._max_thread_count = max_thread_count
        self._max_additional_count = _MAX_TOTAL_THREAD_COUNT - max_thread_count if has_additional_threads else 0
        self._additional_count = 0
        self._classes: dict[tuple[str, int] | None, _TrafficClass] = {}
        # Over all classes.
        self._admitted_counts = Counter[str]()
        # The highest virtual time at an admission. A class that was idle has no credit from before it.
        self._clock = 0.0

    def add_job(self, caller: str, job: Job, weighted_class: tuple[str, int] | None) -> None:
        """`weighted_class` is the name and the weight of the job's traffic class, if the node has any."""
        if (traffic_class := self._classes.get(weighted_class)) is None:
            traffic_class = self._classes[weighted_class] = _TrafficClass(weighted_class[1] if weighted_class else 1)
        traffic_class.virtual_time = max(traffic_class.virtual_time, self._clock)
        traffic_class.waiting_jobs.setdefault(caller, deque()).append(job)

    def has_waiting_jobs(self) -> bool:
        return any(traffic_class.waiting_jobs for traffic_class in self._classes.values())

    def promote_last_job(self, caller: str, weighted_class: tuple[str, int] | None) -> bool:
        """Like `promote_jobs`, for the job that was added last. Returns whether that is still waiting."""
        waiting_jobs = self._classes[weighted_class].waiting_jobs
        if is_waiting := caller in waiting_jobs:
            _promote_jobs(waiting_jobs, caller, 1)
        return is_waiting

    def promote_jobs(self) -> None:
        """Gives a caller a second share for those of its jobs for which a gift waits."""
        for traffic_class in self._classes.values():
            for caller, jobs in list(traffic_class.waiting_jobs.items()):
                if not caller.endswith(_GIFT_SUFFIX):
                    _promote_jobs(traffic_class.waiting_jobs, caller, len(jobs))

    def admit_job(self, now: float) -> Admission | None:
        if not (shares := self._list_shares()):
            return None
        regular_choice = self._choose_caller(shares)
        if not (choice := regular_choice or self._choose_additional_caller(shares, now)):
            return None
        traffic_class, caller = choice
        jobs = traffic_class.waiting_jobs.pop(caller)
        admission = Admission(jobs.popleft(), caller, traffic_class, regular_choice is None)
        if jobs:
            traffic_class.waiting_jobs[caller] = jobs
        self._clock = max(self._clock, traffic_class.virtual_time)
        self._count_admission(admission, 1)
        return admission

    def finish_job(self, admission: Admission, duration: float) -> None:
        admission.traffic_class.virtual_time += min(duration, _MAX_CHARGE_SECONDS) / admission.traffic_class.weight
        self._count_admission(admission, -1)

    def _count_admission(self, admission: Admission, change: int) -> None:
        self.admitted_count += change
        self._additional_count += change * admission.is_additional
        admission.traffic_class.admitted_count += change
        for counts in (self._admitted_counts, admission.traffic_class.admitted_counts):
            if count := counts.pop(admission.caller, 0) + change:
                counts[admission.caller] = count

    def _list_shares(self) -> list[tuple[_TrafficClass, int]]:
        """Returns the classes that have waiting jobs, in the order of their turns, each with its share."""
        classes = [other for other in self._classes.values() if other.waiting_jobs or other.admitted_count]
        if len(classes) == 1:
            return [(classes[0], self._max_thread_count)] if classes[0].waiting_jobs else []
        total_weight = sum(other.weight for other in classes)
        shares = [
            (other, -(-self._max_thread_count * other.weight // total_weight))
            for other in classes
            if other.waiting_jobs
        ]
        return sorted(shares, key=lambda entry: _rank_class(*entry))

    def _choose_caller(self, shares: list[tuple[_TrafficClass, int]]) -> tuple[_TrafficClass, str] | None:
        if not (free_count := self._max_thread_count - self.admitted_count + self._additional_count):
            return None
        # The callers of a class can reach its share only while enough threads are free, so those stay free.
        are_threads_reserved = False
        for traffic_class, share in shares:
            is_below_share = traffic_class.admitted_count < share
            if is_below_share or not are_threads_reserved:
                max_count = _THREADS_PER_FREE_THREAD * free_count
            elif len(traffic_class.admitted_counts) < share:
                max_count = 1
            else:
                continue
            # Only callers that have a thread are skipped, so the number of waiting callers does not matter.
            for caller in traffic_class.waiting_jobs:
                if self._admitted_counts.get(caller, 0) < max_count:
                    return traffic_class, caller
            are_threads_reserved |= is_below_share
        return None

    def _choose_additional_caller(
        self, shares: list[tuple[_TrafficClass, int]], now: float
    ) -> tuple[_TrafficClass, str] | None:
        if self._additional_count >= self._max_additional_count:
            return None
        has_stalled_thread = self._additional_count < self.stalled_count
        for traffic_class, share in shares:
            if not (has_stalled_thread or len(traffic_class.admitted_counts) < share):
                continue
            for caller, jobs in traffic_class.waiting_jobs.items():
                max_count = _MAX_GIFT_REPLACEMENT_COUNT if has_stalled_thread and caller.endswith(_GIFT_SUFFIX) else 1
                if self._admitted_counts.get(caller, 0) < max_count:
                    if has_stalled_thread or now - jobs[0].queued_at >= _MAX_WAIT_SECONDS:
                        return traffic_class, caller
                    break
        return None


def _rank_class(traffic_class: _TrafficClass, share: int) -> tuple[bool, float]:
    if traffic_class.admitted_count < share:
        return False, traffic_class.virtual_time
    return True, traffic_class.admitted_count / traffic_class.weight


def _promote_jobs(waiting_jobs: OrderedDict[str, deque[Job]], caller: str, job_count: int) -> None:
    """Checks the last `job_count` jobs of `caller`."""
    jobs = waiting_jobs[caller]
    for job in reversed([jobs.pop() for _ in range(job_count)]):
        waiting_jobs.setdefault(caller + _GIFT_SUFFIX if job.is_delaying_gift() else caller, deque()).append(job)
    if not jobs:
        del waiting_jobs[caller]

"""The network between the nodes. `proxy.c` carries the bytes, since one Python process cannot keep up with five nodes."""

import dataclasses
import mmap
import subprocess
from pathlib import Path

LINK_BYTES = 32
STARVED_S = 0.1
"""Half of the usual lease. A longer stall of the links can cause an election."""


@dataclasses.dataclass
class Link:
    """What happens to the bytes that one node sends to another."""

    delay: float = 0  # In seconds.
    rate: int = 0  # Bytes a second for each connection; 0 for no limit.
    largest: int = 0  # A larger write never arrives, and its connection breaks 2 s later; 0 for no limit.
    blocked: bool = False


class Proxy:
    """`ports` has, for each node, the port that its peers dial and the one on which it listens."""

    def __init__(self, folder: Path, ports: dict[str, tuple[int, int]]) -> None:
        self.nodes, self.lags, self.log = list(ports), folder / "proxy.lags", folder / "proxy.log"
        program, links = folder / "proxy", folder / "proxy.links"
        subprocess.run(["cc", "-O1", "-pthread", "-o", program, Path(__file__).with_name("proxy.c")], check=True)
        links.write_bytes(bytes(LINK_BYTES * len(ports) ** 2))
        with links.open("r+b") as file:
            self.fields = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        words = [str(word) for node, pair in ports.items() for word in (node, *pair)]
        with self.log.open("w") as log:
            command = [str(program), str(links), str(self.lags), *words]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        if not (self.process.stdout and self.process.stdout.readline()):
            self.process.wait()
            self.close()

    def update(self, links: dict[tuple[str, str], Link]) -> None:
        """Sets links, by (sender, receiver)."""
        for (sender, receiver), link in links.items():
            number = self.nodes.index(sender) * len(self.nodes) + self.nodes.index(receiver)
            fields = round(link.delay * 1e9), link.rate, link.largest, int(link.blocked)
            # One store for each, and `blocked` last, so that the bytes which a partition held meet the new link.
            for place, field in enumerate(fields, number * len(fields)):
                self.fields[place] = field

    def fetch_lags(self) -> list[tuple[float, float]]:
        """The periods in which any of the proxy's threads ran over 10 ms late, as (since, seconds)."""
        periods: list[tuple[float, float]] = []
        for since, lag in sorted(tuple(map(float, line.split())) for line in self.lags.read_text().splitlines()):
            if periods and since < sum(periods[-1]):  # Many threads see one stall. Keep the one that it held longest.
                periods[-1] = max(periods[-1], (since, lag), key=lambda period: period[1])
            else:
                periods.append((since, lag))
        return periods

    def close(self) -> None:
        """Raises an error if the proxy has ended by itself, since a run without it tests nothing."""
        code = self.process.poll()
        self.process.kill()
        self.process.communicate()
        if code is not None:
            raise ChildProcessError(f"the proxy ended with {code}: {self.log.read_text()}")


def describe(lags: list[tuple[float, float]]) -> str:
    """What a run's line says about the result of `fetch_lags`."""
    if not lags:
        return "proxy's longest lag under 0.01"
    since, longest = max(lags, key=lambda period: period[1])
    stalls = [lag for _, lag in lags if lag > STARVED_S]
    return f"proxy's longest lag {longest:.3f} at {since:.1f}" + f", STARVED for {sum(stalls):.1f} s" * bool(stalls)

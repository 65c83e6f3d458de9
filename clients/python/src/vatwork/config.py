"""client.toml: how to reach and authenticate to one cluster."""

import os
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from vatwork.errors import ConfigError


@dataclass(frozen=True)
class ClientConfig:
    endpoints: list[str]
    """The client addresses (HOST:PORT) of some nodes. The client learns the others."""
    token: str = field(repr=False)
    ca_certificate: str = field(repr=False)
    """The cluster's CA certificate as PEM text."""

    def __post_init__(self) -> None:
        is_list = isinstance(self.endpoints, list)
        if not is_list or {type(endpoint) for endpoint in self.endpoints} != {str}:
            raise ConfigError(f"endpoints={self.endpoints!r}, expected a list of HOST:PORT strings")
        if not (isinstance(self.token, str) and self.token.isascii() and self.token.isprintable()):
            raise ConfigError("token must be a string of printable ASCII characters")
        if not isinstance(self.ca_certificate, str):
            raise ConfigError("ca_certificate must be a string")

    @classmethod
    def from_file(cls, path: str | os.PathLike[str] | None = None) -> Self:
        """Reads `path`, or else the file that VATWORK_CONFIG names."""
        path = path or os.environ.get("VATWORK_CONFIG")
        if not path:
            raise ConfigError("no cluster is configured: pass a path or set VATWORK_CONFIG")
        try:
            return cls(**tomllib.loads(Path(path).read_text(encoding="utf-8-sig")))
        except (OSError, TypeError, ValueError, ConfigError) as error:
            raise ConfigError(f"cannot load path={os.fspath(path)!r}: {error}") from None

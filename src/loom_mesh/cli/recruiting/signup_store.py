"""The requests and the invitation pool of a sign-up page. Each method is one synced SQLite transaction."""

import base64
import contextlib
import hashlib
import hmac
import secrets
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from tqdm import tqdm

from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli.invitation_line import InvitationLine, format_line
from loom_mesh.cli.recruiting.invitation_file import InvitationRecord, create_record
from loom_mesh.filesystem.directories import create_directory

DATABASE_FILE_NAME = "signup.sqlite"
SCHEMA_VERSION = 1
MIN_POOL_CAPACITY = 10
PLANNED_NODES_PER_LINE = 100
LINE_RETENTION_SECONDS = 900  # After its first display, so that a lost response loses no invitation.
MAX_DISPLAY_DELAY_SECONDS = 7 * 86_400  # From the collection. The server may fail between the two requests.
RATE_WINDOW_SECONDS = 3600
MAX_PENDING_COUNT = 1000
TOKEN_BYTES = 24
LOCK_TIMEOUT_SECONDS = 30.0
# An invitation's row outlives its line, so that the same line is never added again. The line's retention starts at
# `collection_time`, which lies in the future until the first display.
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS run (id INTEGER PRIMARY KEY CHECK (id = 0), name TEXT, run_id TEXT, capacity INTEGER);
CREATE TABLE IF NOT EXISTS requests (
    number INTEGER PRIMARY KEY, status TEXT NOT NULL, label TEXT NOT NULL, message TEXT NOT NULL, client TEXT NOT NULL,
    request_time REAL NOT NULL, token_hash BLOB NOT NULL UNIQUE
);
CREATE INDEX IF NOT EXISTS requests_by_time ON requests (request_time);
CREATE TABLE IF NOT EXISTS invitations (
    id TEXT PRIMARY KEY, record BLOB NOT NULL, line TEXT, request_number INTEGER UNIQUE, collection_time REAL
);
CREATE INDEX IF NOT EXISTS stored_lines ON invitations (collection_time) WHERE line IS NOT NULL;
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""
_IS_AVAILABLE = "line IS NOT NULL AND request_number IS NULL"
_IS_DUE = "line IS NOT NULL AND collection_time <= :erasure_time"

RequestStatus = Literal["pending", "approved", "rejected", "collected"]


class SignupRequest(NamedTuple):
    number: int
    status: RequestStatus
    label: str
    message: str
    client: str
    request_time: float


class Pool(NamedTuple):
    run_name: str
    run_id: str
    capacity: int
    stored_count: int  # Includes the collected lines that are not yet erased.
    available_count: int


class RateLimits(NamedTuple):
    """Requests per `RATE_WINDOW_SECONDS`."""

    per_client: int = 5
    total: int = 120


class RateLimitError(Exception):
    pass


def compute_pool_capacity(planned_node_count: int) -> int:
    """Whoever steals the pool gets this many nodes."""
    return max(MIN_POOL_CAPACITY, planned_node_count // PLANNED_NODES_PER_LINE)


def _hash_token(token: str) -> bytes:
    return hashlib.sha256(token.encode()).digest()


class SignupStore:
    """Any number of threads and processes can use one directory."""

    def __init__(self, directory: Path, get_time: Callable[[], float] = time.time) -> None:
        self._path, self._get_time = directory / DATABASE_FILE_NAME, get_time

    def add_lines(self, lines: Sequence[InvitationLine], genesis: Genesis) -> int:
        """Add all of the lines that are new, or none. Return their number."""
        create_directory(self._path.parent)
        self._path.touch(mode=0o600)
        capacity = compute_pool_capacity(genesis.plan.node_count)
        records = [create_record(line, "") for line in lines]
        rows = [
            (record.invitation_id, msgspec.json.encode(record), format_line(line))
            for record, line in zip(records, tqdm(lines, "Encoding", leave=False, disable=None), strict=True)
        ]
        with self._open_transaction() as database:
            query = f"SELECT run_id FROM run, invitations WHERE {_IS_AVAILABLE} AND run_id != ?"
            if other_run := database.execute(query, (genesis.run_id.hex(),)).fetchone():
                raise ValueError(
                    f"added no line: they are for run {genesis.run_id.hex()}, and the pool has lines of run "
                    f"{other_run[0]}; first run `loom signup discard`, or pass another --signup-directory"
                )
            database.execute(
                "REPLACE INTO run VALUES (0, ?, ?, ?)", (genesis.config.name, genesis.run_id.hex(), capacity)
            )
            stored_count = _read_pool(database).stored_count
            added_count = database.executemany(
                "INSERT OR IGNORE INTO invitations VALUES (?, ?, ?, NULL, NULL)", rows
            ).rowcount
            if stored_count + added_count > capacity:
                raise ValueError(
                    f"added no line: the pool has {stored_count} lines, and {added_count} more would exceed its "
                    f"{capacity=}, which is 1% of the planned registry or at least {MIN_POOL_CAPACITY}"
                )
        return added_count

    def discard_lines(self) -> int:
        """Erase the lines that nobody has collected, and return their number."""
        with self._open_transaction() as database:
            return database.execute(f"UPDATE invitations SET line = NULL WHERE {_IS_AVAILABLE}").rowcount

    def read_pool(self) -> Pool:
        with self._open_transaction() as database:
            return _read_pool(database)

    def create_request(
        self, label: str, message: str, client: str, limits: RateLimits, browser_secret: str = ""
    ) -> str:
        """Return the token that gives access to the request. Only its hash is stored.

        A form that is sent again with the same `browser_secret` gets the token of its first request.
        """
        digest = hmac.digest(browser_secret.encode() or secrets.token_bytes(), f"{label}\n{message}".encode(), "sha256")
        token, now = base64.urlsafe_b64encode(digest[:TOKEN_BYTES]).decode(), self._get_time()
        with self._open_transaction() as database:
            if database.execute("SELECT 1 FROM requests WHERE token_hash = ?", (_hash_token(token),)).fetchone():
                return token
            query = "SELECT count(*), total(client = ?) FROM requests WHERE request_time BETWEEN ? AND ?"
            window = now - RATE_WINDOW_SECONDS, now + RATE_WINDOW_SECONDS  # The clock may have been set back.
            total_count, client_count = database.execute(query, (client, *window)).fetchone()
            if client_count >= limits.per_client:
                raise RateLimitError(f"your address has sent {limits.per_client} requests within an hour")
            if total_count >= limits.total:
                raise RateLimitError(f"this page has received {limits.total} requests within an hour")
            if (
                database.execute("SELECT count(*) FROM requests WHERE status = 'pending'").fetchone()[0]
                >= MAX_PENDING_COUNT
            ):
                raise RateLimitError(f"{MAX_PENDING_COUNT} requests are waiting for the operator")
            values = label, message, client, now, _hash_token(token)
            database.execute("INSERT INTO requests VALUES (NULL, 'pending', ?, ?, ?, ?, ?)", values)
        return token

    def list_requests(self) -> list[tuple[SignupRequest, str]]:
        """Return each request with the id of its invitation, if it has one."""
        with self._open_transaction() as database:
            rows = database.execute(
                f"SELECT {', '.join(SignupRequest._fields)}, coalesce(id, '') "
                "FROM requests LEFT JOIN invitations ON request_number = number ORDER BY number"
            )
            return [(SignupRequest(*row[:-1]), row[-1]) for row in rows]

    def set_status(self, numbers: Sequence[int], status: Literal["approved", "rejected"], label: str | None) -> None:
        """Change all requests or none. A decision can be changed until the request has collected its line."""
        with self._open_transaction() as database:
            statuses = dict(database.execute("SELECT number, status FROM requests"))
            for number in numbers:
                if number not in statuses:
                    raise ValueError(f"changed no request: there is no request {number}")
                if statuses[number] == "collected":
                    raise ValueError(
                        f"changed no request: request {number} has collected its invitation; `loom steer revoke` "
                        "revokes an unused one, and `loom steer remove` removes a key"
                    )
                query = "UPDATE requests SET status = ?, label = coalesce(?, label) WHERE number = ?"
                database.execute(query, (status, label, number))

    def find_request(self, token: str) -> tuple[SignupRequest, str | None] | None:
        """Return the request with its line, if it has collected one that is not yet erased."""
        with self._open_transaction() as database:
            row = database.execute(
                f"SELECT {', '.join(SignupRequest._fields)}, CASE WHEN {_IS_DUE} THEN NULL ELSE line END "
                "FROM requests LEFT JOIN invitations ON request_number = number WHERE token_hash = :token_hash",
                self._get_erasure_parameters() | {"token_hash": _hash_token(token)},
            ).fetchone()
        return (SignupRequest(*row[:-1]), row[-1]) if row else None

    def collect_line(self, token: str) -> None:
        """Assign the oldest available line, if there is one, to the request of `token`, if that is approved."""
        with self._open_transaction() as database:
            query = "SELECT number FROM requests WHERE token_hash = ? AND status = 'approved'"
            request = database.execute(query, (_hash_token(token),)).fetchone()
            invitation = database.execute(f"SELECT min(rowid) FROM invitations WHERE {_IS_AVAILABLE}").fetchone()
            if request and invitation[0] is not None:
                query = "UPDATE invitations SET request_number = ?, collection_time = ? WHERE rowid = ?"
                database.execute(query, (*request, self._get_time() + MAX_DISPLAY_DELAY_SECONDS, *invitation))
                database.execute("UPDATE requests SET status = 'collected' WHERE number = ?", request)

    def record_display(self, request_number: int) -> None:
        """Start the retention of the request's line, unless it has started."""
        with self._open_transaction() as database:
            query = "UPDATE invitations SET collection_time = ? WHERE request_number = ? AND collection_time > ?"
            database.execute(query, (now := self._get_time(), request_number, now))

    def erase_due_lines(self) -> None:
        """Every transaction does this too, but continues after a failure."""
        with self._open_transaction() as database:
            self._erase_due_lines(database)

    def list_collected_records(self) -> list[InvitationRecord]:
        with self._open_transaction() as database:
            rows = database.execute("SELECT record, label FROM invitations JOIN requests ON request_number = number")
            return [
                msgspec.structs.replace(msgspec.json.decode(record, type=InvitationRecord), label=label)
                for record, label in rows
            ]

    def _get_erasure_parameters(self) -> dict[str, object]:
        return {"erasure_time": self._get_time() - LINE_RETENTION_SECONDS}

    def _erase_due_lines(self, database: sqlite3.Connection) -> None:
        database.execute(f"UPDATE invitations SET line = NULL WHERE {_IS_DUE}", self._get_erasure_parameters())

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        """It first erases the lines whose retention has ended."""
        if not self._path.is_file():
            raise FileNotFoundError(f"{self._path} does not exist; run `loom signup add`, or pass --signup-directory")
        try:
            with contextlib.closing(
                sqlite3.connect(self._path, LOCK_TIMEOUT_SECONDS, isolation_level=None)
            ) as database:
                # Without a write-ahead log, no file keeps an erased line. EXTRA also syncs the journal's deletion.
                database.executescript("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON")
                if (version := database.execute("PRAGMA user_version").fetchone()[0]) == 0:
                    database.executescript(_SCHEMA)
                elif version != SCHEMA_VERSION:
                    raise ValueError(f"{self._path} has {version=}; install the release of loom-mesh that wrote it")
                with contextlib.suppress(sqlite3.OperationalError):  # A full disk must not prevent reading.
                    self._erase_due_lines(database)
                database.execute("BEGIN IMMEDIATE")
                with database:
                    yield database
        except sqlite3.Error as error:
            raise OSError(f"{self._path}: {error}") from None


def _read_pool(database: sqlite3.Connection) -> Pool:
    if (run := database.execute("SELECT name, run_id, capacity FROM run").fetchone()) is None:
        raise ValueError("the pool has never had a line; run `loom signup add`")
    query = "SELECT count(*), count(*) - count(collection_time) FROM invitations WHERE line IS NOT NULL"
    return Pool(*run, *database.execute(query).fetchone())

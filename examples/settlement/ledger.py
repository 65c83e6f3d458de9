"""Keeps a ledger of the settlement example in SQLite, and pays its payments through a mock bank.

Usage: python ledger.py LEDGER_FILE BANK_FILE MODULE_HASH...

Any component can append to the stream, so the ledger applies only the events of these modules. It
quarantines the others, and applies them once a later run lists their module.
"""

import sqlite3
import sys
import time

import cbor2

from vatwork import Client

MAX_WITHHELD_AGE_S = 10


class MockBank:
    """Like a real bank's API, it executes each idempotency key once."""

    def __init__(self, path: str) -> None:
        self.database = sqlite3.connect(path, isolation_level=None)
        self.database.execute(
            "CREATE TABLE IF NOT EXISTS payments (key TEXT PRIMARY KEY, payee, amount)"
        )

    def send_payment(self, idempotency_key: str, payee: str, amount: int) -> None:
        row = (idempotency_key, payee, str(amount))
        self.database.execute("INSERT OR IGNORE INTO payments VALUES (?, ?, ?)", row)


class Ledger:
    def __init__(self, path: str, bank: MockBank, modules: list[str]) -> None:
        self.database, self.bank, self.modules = sqlite3.connect(path), bank, modules
        # Amounts are text, because a u64 can exceed SQLite's integers.
        self.database.executescript("""
            CREATE TABLE IF NOT EXISTS balances (account PRIMARY KEY, cash TEXT, shares TEXT);
            CREATE TABLE IF NOT EXISTS progress (id PRIMARY KEY, cursor);
            INSERT OR IGNORE INTO progress VALUES (0, NULL);
            CREATE TABLE IF NOT EXISTS quarantine (id PRIMARY KEY, module, body);
        """)
        with self.database:
            query = "DELETE FROM quarantine WHERE module = ? RETURNING id, body"
            for module in modules:
                for event_id, body in self.database.execute(query, (module,)).fetchall():
                    self._apply_event(event_id, body)

    def get_balance(self, account: int) -> tuple[int, int]:
        query = "SELECT cash, shares FROM balances WHERE account = ?"
        cash, shares = self.database.execute(query, (account,)).fetchone() or (0, 0)
        return int(cash), int(shares)

    def consume_page(self, client: Client) -> None:
        (cursor,) = self.database.execute("SELECT cursor FROM progress").fetchone()
        # A restore of the newest cut keeps these events, so it contradicts no payment.
        page = client.read_stream("settlement", cursor, only_backed_up=True, wait_s=1)
        if page.withheld_unix_time_us is not None:
            age_s = time.time() - page.withheld_unix_time_us / 1e6
            if age_s > MAX_WITHHELD_AGE_S:
                print(f"warning: the backup lacks an event of {age_s=:.0f}", file=sys.stderr)
        # The balances and the cursor commit together, so a crash repeats the whole page.
        with self.database:
            # The comparison keeps a second process from applying the same page.
            update = "UPDATE progress SET cursor = ? WHERE cursor IS ?"
            if self.database.execute(update, (page.cursor, cursor)).rowcount == 1:
                for event in page.events:
                    if event.module in self.modules:
                        self._apply_event(event.id, event.encoded_body)
                    else:
                        row = (event.id, event.module, event.encoded_body)
                        self.database.execute("INSERT INTO quarantine VALUES (?, ?, ?)", row)
                        print(f"warning: quarantined {event.id=} {event.module=}", file=sys.stderr)

    def _apply_event(self, event_id: str, encoded_body: bytes) -> None:
        match cbor2.loads(encoded_body):
            case {"deposit": {"account": account, "funds": funds}}:
                self._add_funds(account, funds["cash"], funds["shares"])
            case {
                "trade": {"buyer": buyer, "seller": seller, "quantity": quantity, "price": price}
            }:
                self._add_funds(buyer, -quantity * price, quantity)
                self._add_funds(seller, quantity * price, -quantity)
            case {"payment": {"account": account, "amount": amount, "payee": payee}}:
                self._add_funds(account, -amount, 0)
                # A repeated page has the same IDs, so the bank pays once.
                self.bank.send_payment(event_id, payee, amount)
            case body:
                raise ValueError(f"event={event_id} has an unknown body={body!r}")

    def _add_funds(self, account: int, cash: int, shares: int) -> None:
        old_cash, old_shares = self.get_balance(account)
        row = (account, str(old_cash + cash), str(old_shares + shares))
        self.database.execute("INSERT OR REPLACE INTO balances VALUES (?, ?, ?)", row)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    ledger = Ledger(sys.argv[1], MockBank(sys.argv[2]), sys.argv[3:])
    with Client() as client:
        while True:
            ledger.consume_page(client)

"""The credit ledger: every key that has had an account."""

from loom_mesh.chain.records import ExpiredAccount, ExpiredBan, hash_public_key
from loom_mesh.chain.state import Account, Ban, ChainState


def expire_account(account: Account, credit: int, ban: Ban | None) -> ExpiredAccount:
    expired_ban = ExpiredBan(ban.offence, ban.epoch, account.identity) if ban else None
    key_hash = hash_public_key(account.identity.public_key)
    return ExpiredAccount(key_hash, credit, ban is not None, account.admission_id, expired_ban)


def list_all_accounts(state: ChainState) -> list[ExpiredAccount]:
    """Return the accounts in the order of their ids, and then the expired ones."""
    accounts = [
        expire_account(account, state.credits[node_id], state.banned.get(node_id))
        for node_id, account in enumerate(state.accounts)
    ]
    return accounts + [account for bucket in state.expired_accounts.values() for account in bucket]

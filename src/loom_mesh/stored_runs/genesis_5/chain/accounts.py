"""The credit ledger: every key that has had an account."""

from loom_mesh.stored_runs.genesis_5.chain.records import ExpiredAccount, hash_public_key
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState


def list_all_accounts(state: ChainState) -> list[ExpiredAccount]:
    """Return the accounts in the order of their ids, and then the expired ones."""
    accounts = [
        ExpiredAccount(
            hash_public_key(account.identity.public_key),
            state.credits[node_id],
            node_id in state.banned,
            account.admission_id,
        )
        for node_id, account in enumerate(state.accounts)
    ]
    return accounts + [account for bucket in state.expired_accounts.values() for account in bucket]

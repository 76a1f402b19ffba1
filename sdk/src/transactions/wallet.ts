import { type Account, type Address, type Hash, type Hex, type Transaction, TransactionNotFoundError } from 'viem'
import { call, getBlockNumber, getTransaction, getTransactionReceipt, sendTransaction } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { RevertedError, UnconfirmedError } from '../model/errors.ts'
import type { Head } from '../reading/head.ts'
import { kindOf } from '../reading/ledger.ts'
import { askAccount, type ContractAccount, declined, walletPatience } from './account.ts'
import { type Attempts, type NonceOwner, patienceBlocks, type Step } from './job.ts'
import { causeOf, lacksCoin } from './reverts.ts'

/** A wallet chooses its own nonce and fee, and prompts its owner each time, so it is asked only when the call changes. */
export class WalletNonces implements NonceOwner {
  readonly #ledger: Ledger
  readonly #account: Account | ContractAccount
  readonly #sent: Attempts
  /** `mayBeProposal` means that no node need ever know the hash. */
  #last?: { to: Address; data: Hex; hash: Hash; mayBeProposal: boolean; pendingAt: bigint; sentAt: number }

  constructor(ledger: Ledger, account: Account | ContractAccount, sent: Attempts) {
    this.#ledger = ledger
    this.#account = account
    this.#sent = sent
  }

  async isDue({ to, data }: Step, head: Head): Promise<boolean> {
    const last = this.#last
    if (last?.data !== data || last.to !== to) return true
    const shown = await getTransaction(this.#ledger.node, { hash: last.hash }).catch((error) =>
      error instanceof TransactionNotFoundError ? undefined : Promise.reject(error),
    )
    const isPending = shown ? shown.blockNumber === null || shown.blockNumber > head.number : last.mayBeProposal
    if (isPending) last.pendingAt = head.number
    else if (shown) await this.#checkSucceeded(shown)
    if (head.number > last.pendingAt + patienceBlocks) {
      throw new UnconfirmedError(
        `transaction ${last.hash} has had no effect up to ${head.label}, and is not pending at the node.`,
      )
    }
    if (Date.now() - last.sentAt > walletPatience)
      throw new UnconfirmedError(`${last.hash} is still in no block up to ${head.label}.`)
    return false
  }

  /** The state after a failed transaction's block shows why it failed, unless the cause came and went within that block. */
  async #checkSucceeded({ hash, from, to, input, value }: Transaction): Promise<void> {
    const { node, name } = this.#ledger
    const { status, blockNumber } = (await getTransactionReceipt(node, { hash }).catch(() => undefined)) ?? {}
    if (status !== 'reverted') return
    const cause = await call(node, { account: from, to, data: input, value, blockNumber }).then(() => undefined, causeOf)
    throw new RevertedError(hash, `${name} block ${blockNumber}`, cause)
  }

  async send({ to, data, value, isApproval }: Step, gas: bigint, head: Head): Promise<void> {
    const [{ node, name }, account, request] = [this.#ledger, this.#account, { to, data, value, gas }]
    const mayBeProposal = account.type === 'contract' || (await kindOf(this.#ledger, account.address, head)) === 'contract'
    const hash = await askAccount(this.#ledger, () =>
      account.type === 'contract' ? account.sendTransaction(request) : sendTransaction(node, { account, ...request }),
    ).catch((error) => {
      throw error instanceof UnconfirmedError
        ? error
        : (declined(error) ?? lacksCoin(error, account.address, name) ?? new UnconfirmedError(error))
    })
    this.#sent.hasStarted = true
    if (!isApproval) this.#sent.hashes.push(hash)
    const pendingAt = await getBlockNumber(node).catch(() => head.number) // The owner may have taken many blocks to confirm.
    this.#last = { to, data, hash, mayBeProposal, pendingAt, sentAt: Date.now() }
  }

  release(): void {} // What the wallet has sent is the wallet's to replace or cancel.
}

import { type Account, type Address, type Hash, type Hex, TransactionNotFoundError } from 'viem'
import { getBlockNumber, getTransaction, sendTransaction } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { UnconfirmedError } from '../model/errors.ts'
import type { Head } from '../reading/head.ts'
import { kindOf } from '../reading/ledger.ts'
import { askAccount, type ContractAccount, declined, walletPatience } from './account.ts'
import { type Attempts, type NonceOwner, patienceBlocks, type Step } from './job.ts'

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
    const isPending = await getTransaction(this.#ledger.node, { hash: last.hash }).then(
      ({ blockNumber }) => blockNumber === null || blockNumber > head.number,
      (error) => (error instanceof TransactionNotFoundError ? last.mayBeProposal : Promise.reject(error)),
    )
    if (isPending) last.pendingAt = head.number
    if (head.number > last.pendingAt + patienceBlocks) {
      throw new UnconfirmedError(
        `transaction ${last.hash} has had no effect up to ${head.label}, and is not pending at the node.`,
      )
    }
    if (Date.now() - last.sentAt > walletPatience)
      throw new UnconfirmedError(`${last.hash} is still in no block up to ${head.label}.`)
    return false
  }

  async send({ to, data, value, isApproval }: Step, gas: bigint, head: Head): Promise<void> {
    const [{ node }, account, call] = [this.#ledger, this.#account, { to, data, value, gas }]
    const mayBeProposal = account.type === 'contract' || (await kindOf(this.#ledger, account.address, head)) === 'contract'
    const hash = await askAccount(this.#ledger, () =>
      account.type === 'contract' ? account.sendTransaction(call) : sendTransaction(node, { account, ...call }),
    ).catch((error) => {
      throw error instanceof UnconfirmedError ? error : (declined(error) ?? new UnconfirmedError(error))
    })
    this.#sent.hasStarted = true
    if (!isApproval) this.#sent.hashes.push(hash)
    const pendingAt = await getBlockNumber(node).catch(() => head.number) // The owner may have taken many blocks to confirm.
    this.#last = { to, data, hash, mayBeProposal, pendingAt, sentAt: Date.now() }
  }

  release(): void {} // What the wallet has sent is the wallet's to replace or cancel.
}

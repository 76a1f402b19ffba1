// Orders that an account signs for somebody else to submit. Many at once are signed in threads of their own.
import { once } from 'node:events'
import { availableParallelism } from 'node:os'
import { parentPort, Worker, workerData } from 'node:worker_threads'
import { hashTypedData, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { fieldsOf, orderStatement } from './wire.mjs'

const RECEIVE_WITH_AUTHORIZATION = fieldsOf('address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce')

/** The arguments of `depositFor` or `burnFor`. */
export async function authorize(end, owner, order, validBefore) {
  const terms = { owner: owner.address, validBefore, batches: end.repairMark ?? zeroHash }
  const statement = orderStatement(end, end.ledger === 'ashgrove' ? 'Deposit' : 'Burn', { ...order, ...terms })
  const authorization = { ...terms, signature: await owner.signTypedData(statement) }
  if (end.ledger === 'brindle') return [order, authorization]
  const tokenSignature = await owner.signTypedData({
    domain: { name: 'Stand-in Dollar', version: '1', chainId: end.chain_id, verifyingContract: end.token },
    types: { ReceiveWithAuthorization: RECEIVE_WITH_AUTHORIZATION },
    primaryType: 'ReceiveWithAuthorization',
    message: { from: owner.address, to: end.custodian, value: order.amount, validAfter: 0, validBefore, nonce: hashTypedData(statement) },
  })
  return [order, authorization, tokenSignature]
}

/** Gives the signature of each burn, which has its owner's `secret`. */
export async function signBurns(end, burns, validBefore) {
  const share = Math.ceil((2 * burns.length) / availableParallelism())
  const parts = Array.from({ length: Math.ceil(burns.length / share) }, (_, i) => burns.slice(i * share, (i + 1) * share))
  const sign = (part) => once(new Worker(new URL(import.meta.url), { workerData: { end, burns: part, validBefore } }), 'message')
  return (await Promise.all(parts.map(sign))).flat(2)
}

if (workerData?.burns) {
  const [{ end, burns, validBefore }, owners, signatures] = [workerData, {}, []]
  for (const { secret, ...burn } of burns) {
    owners[secret] ??= privateKeyToAccount(secret)
    signatures.push((await authorize(end, owners[secret], burn, validBefore))[1].signature)
  }
  parentPort.postMessage(signatures)
}

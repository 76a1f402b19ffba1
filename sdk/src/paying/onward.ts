// Refuses an onward transfer that would only come back as dollars. It is judged as the deposit that its second leg will be.
import { isAddressEqual, zeroAddress } from 'viem'
import { readContract } from 'viem/actions'
import { type Ledger, onRoute, type Trestle } from '../client.ts'
import { forwarderAbi } from '../generated/abi.ts'
import { CannotTellError, describe, RefusedError } from '../model/errors.ts'
import type { Order } from '../model/order.ts'
import { featuresOf } from '../reading/features.ts'
import { type Head, headFor, readHead, refuse } from '../reading/head.ts'
import { kindOf, statusOf } from '../reading/ledger.ts'
import { admitAtSource, arrivalOf } from './admit.ts'
import type { Subject } from './paid.ts'
import { notConnected, objectionIn, quoteOn } from './quotes.ts'

/** The orders of one call share their last ledger and their refund address. */
export async function admitOnward(trestle: Trestle, { source, from, orders }: Subject, head: Head): Promise<void> {
  const { onward, refundTo } = orders[0]
  if (!onward) return
  if (!refundTo && (await kindOf(source, from, head)) === 'contract') {
    refuse(head, 'own_address_unproven', `${from} is a contract, so it must name a refundTo on ${source.route.ashgrove.name}.`)
  }
  const [last, home] = [onRoute(trestle, onward), trestle.ledgers.deposits]
  const deposits = orders.map(({ to, amount, ignoreQueue }): Order => ({ direction: 'deposits', to, amount, ignoreQueue }))
  const judge = (): Promise<void> => (home ? byNodes(trestle, home, last, deposits) : byApi(trestle, last, deposits))
  await source.unlessAborted(() =>
    judge().catch((cause) => {
      const { name } = last.deployment
      if (!(cause instanceof RefusedError)) {
        throw new CannotTellError(`It is not known whether the transfer could go on to ${name}. ${describe(cause)}`)
      }
      const code = cause.code === 'invalid_config' ? cause.code : 'cannot_go_on'
      throw new RefusedError(`The transfer could not go on to ${name}. ${cause.message}`, { code, cause })
    }),
  )
}

async function byNodes(trestle: Trestle, home: Ledger, last: Trestle, deposits: Order[]): Promise<void> {
  const [head, second] = [await readHead(trestle, home, {}), last.ledgers.deposits as Ledger]
  const at = await headFor(head, last.deployment.name)
  const [{ forwarder }, status, features] = await Promise.all([
    featuresOf(home, head),
    statusOf(second, at),
    featuresOf(second, at),
  ])
  if (!forwarder || !features.hasOnward) {
    refuse(head, 'unsupported', "A route's contracts do not have onward transfers. Its admin can add them by a move.")
  }
  const args = [last.deployment.brindle.chain_id] as const
  const call = { address: forwarder, abi: forwarderAbi, functionName: 'routeTo', args, blockHash: head.hash } as const
  if (!isAddressEqual(await readContract(home.node, call), second.inbox)) {
    refuse(head, 'cannot_go_on', notConnected)
  }
  for (const order of deposits) admitAtSource(second, { ...status, ...features }, order, at)
  const arrival = await arrivalOf(
    last,
    second,
    deposits.map((order) => ({ from: zeroAddress, order })),
    at,
  )
  for (const order of deposits) arrival.count(order, 1n)
  for (const order of deposits) arrival.admit(order)
}

async function byApi(first: Trestle, last: Trestle, deposits: Order[]): Promise<void> {
  const burn = { direction: 'payouts', amount: (deposits[0] as Order).amount, onward: last.deployment.name } as const
  if (!(await quoteOn(first.api, burn)).connected) throw new RefusedError(notConnected)
  for (const order of deposits) {
    const objection = objectionIn(await quoteOn(last.api, order), order)
    if (objection) throw new RefusedError(objection)
  }
}

// Scenes about a sponsor of many orders, for which sdk_references_test.go prepares a network.
import assert from 'node:assert/strict'
import {
  type Authorization,
  authorize,
  balance,
  burn,
  cancel,
  deposit,
  type Order,
  sendBatch,
  submit,
  submitBatch,
  wait,
} from '@trestle/sdk'
import { type Address, erc20Abi, type LocalAccount, toFunctionSelector } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { account, from, mined, through, to, trestle } from './client.ts'
import { deployment, node, play, spending, wallet } from './network.ts'

const sponsor = wallet(3)
const inWindow = (number: number, amount = '2') => burn({ to, amount, numbered: { series: 'window', number } })
const signed = (account: LocalAccount, order: Order) => authorize(trestle, { account, order })
const tokensOf = async ({ address }: LocalAccount) => (await balance(trestle, { direction: 'payouts', address })).amount

/** Returns accounts with 10 backed tokens each, and no coin. */
async function customers(length: number): Promise<[LocalAccount, ...LocalAccount[]]> {
  const accounts = Array.from({ length }, () => privateKeyToAccount(generatePrivateKey()))
  const orders = accounts.map(({ address }) => deposit({ to: address, amount: '10', reference: address }))
  await wait(trestle, await sendBatch(trestle, { account, orders }))
  return [accounts[0] ?? assert.fail(), ...accounts.slice(1)]
}

await play({
  async "forgery in the sponsor's name"() {
    await wait(trestle, await sendBatch(trestle, { account, orders: [deposit({ to: from, amount: '5', reference: 'float' })] }))
    const own = await signed(account, burn({ to: from, amount: '2', reference: 'own' }))
    const forged = { ...own, order: { ...own.order, to } }
    const refusal = /^RefusedError: .*has not signed it/
    await assert.rejects(submit(trestle, { account, authorization: forged }), refusal)
    assert.match(String((await submitBatch(trestle, { account, authorizations: [forged] }))[0]?.error), refusal)
    assert.equal((await submit(trestle, { account, authorization: own })).repeat, false)
  },

  async 'signed burns'() {
    const [careless, ...others] = await customers(41)
    const good = await Promise.all(others.map((each) => signed(each, inWindow(1))))
    const [most, tooMuch, forged] = [
      await signed(careless, inWindow(1, '9')),
      await signed(careless, inWindow(2, '9')),
      await signed(careless, inWindow(3, '1')),
    ]
    const bad: [unknown, RegExp][] = [
      [tooMuch, /^RefusedError: .* after the orders before it/],
      [{ ...forged, order: { ...forged.order, to: from } }, /^RefusedError: .*BadAuthorization/],
      [
        await authorize(trestle, { account: careless, order: inWindow(4, '1'), validFor: -60 }),
        /^RefusedError: .*AuthorizationExpired/,
      ],
      [await signed(careless, inWindow(500, '1')), /^RefusedError: .*ReferenceTooFarAhead/],
      [await signed(careless, inWindow(1, '1')), /^ConflictError: .* already paid 9|^UnconfirmedError: .* is not final yet/],
      [{ ...forged, order: inWindow(5, '99999999') }, /^RefusedError: .* largest transfer/],
      [{ ...forged, order: inWindow(6), bridge: undefined }, /^StaleAuthorizationError/],
      [{ ...forged, signature: 'nonsense' }, /^RefusedError: .*`signature`/],
      [{ ...forged, order: {} }, /^RefusedError: .* not a direction/],
      [null, /^RefusedError: .*`order`/],
    ]
    const authorizations = [most, ...bad.map(([each]) => each as Authorization), ...good]
    const nonce = await node('brindle').getTransactionCount(sponsor)
    const [first, ...outcomes] = await submitBatch(trestle, { account: sponsor, authorizations })
    for (const [i, [, reason]] of bad.entries()) assert.match(String(outcomes[i]?.error), reason)
    const sent = first?.sent ?? assert.fail(first?.error)
    assert.deepEqual(
      outcomes.slice(bad.length),
      good.map(() => ({ sent: { ...sent, repeat: false } })),
    )
    const { gasUsed } = await node('brindle').getTransactionReceipt({ hash: sent.tx })
    assert.ok(gasUsed < 41n * 20_000n, `it used ${gasUsed} gas`)

    assert.deepEqual(
      await submitBatch(trestle, { account: sponsor, authorizations: good }),
      good.map(() => ({ sent: { ...sent, repeat: true } })),
    )
    assert.equal((await node('brindle').getTransactionCount(sponsor)) - nonce, 1)
    assert.deepEqual(await Promise.all([careless, ...others].map(tokensOf)), ['1', ...others.map(() => '8')])
    const [released] = await wait(trestle, { ...sent, of: { from: careless.address, orders: [most.order] } })
    assert.deepEqual([released?.stage, released?.amount], ['released', '9'])
  },

  async 'both directions'() {
    const [[customer], spent] = [await customers(1), await spending(from)]
    const deposits = Array.from({ length: 45 }, (_, number) => deposit({ to, amount: '2', numbered: { series: 'many', number } }))
    const burns = [inWindow(1), burn({ to, amount: '3', reference: 'a text' })]
    const authorizations = await Promise.all([
      ...deposits.map((each) => signed(account, each)),
      ...burns.map((each) => signed(customer, each)),
    ])
    await cancel(trestle, { account, direction: 'deposits', references: [{ series: 'many', number: 7 }] })
    const outcomes = await submitBatch(trestle, { account: sponsor, authorizations })
    assert.deepEqual(
      outcomes.map(({ sent, error }) => error?.name ?? sent?.repeat),
      authorizations.map((_, i) => i === 7 && 'CancelledError'),
    )
    assert.equal(new Set(outcomes.flatMap(({ sent }) => sent?.tx ?? [])).size, 5)
    assert.deepEqual([await spent(), await tokensOf(customer)], [88, '5'])
  },

  // One sender moves its dollars away between the simulation and the block.
  async 'order that goes bad'() {
    const fickle = privateKeyToAccount(generatePrivateKey())
    const dollar = {
      address: deployment.ashgrove.token as Address,
      abi: erc20Abi,
      functionName: 'transfer',
      chain: null,
    } as const
    const all = 2_000_000n
    await mined(node('ashgrove').sendTransaction({ to: fickle.address, value: 10n ** 17n, chain: null }))
    await mined(node('ashgrove').writeContract({ ...dollar, args: [fickle.address, all] }))
    const order = deposit({ to: sponsor.address, amount: '2', reference: 'goes bad' })
    const authorizations = [await signed(fickle, order), await signed(account, order)]
    let moved: Promise<unknown> | undefined
    const overtaken = through(async (call, forward) => {
      if (call.method !== 'eth_sendRawTransaction') return forward(call)
      moved ??= mined(node('ashgrove').writeContract({ ...dollar, account: fickle, args: [sponsor.address, all] }))
      return moved.then(() => forward(call))
    })
    const nonce = await node('ashgrove').getTransactionCount(sponsor)
    const [bad, good] = await submitBatch(overtaken, { account: sponsor, authorizations })
    assert.match(String(bad?.error), /^UnconfirmedError: .*ERC20InsufficientBalance/)
    assert.deepEqual([good?.sent?.repeat, (await node('ashgrove').getTransactionCount(sponsor)) - nonce], [false, 1])
  },

  // A request that fails says nothing about a recipient.
  async 'failing node'() {
    const [customer] = await customers(1)
    const isBlacklisted = toFunctionSelector('isBlacklisted(address)').slice(2)
    const failing = through(async (call, forward) =>
      JSON.stringify(call).includes(isBlacklisted) ? assert.fail('the node is busy') : forward(call),
    )
    const [outcome] = await submitBatch(failing, { account: sponsor, authorizations: [await signed(customer, inWindow(1))] })
    assert.match(String(outcome?.error), /the node is busy/)
    assert.equal(await tokensOf(customer), '10')
  },
})

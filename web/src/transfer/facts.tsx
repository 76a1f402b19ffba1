import type { AsOf, Transfer } from '@trestle/sdk'
import { getAddress, zeroHash } from 'viem'
import { blocksOf, dollars, explorerLink, ledgerNames, moment, routes } from '../format.ts'
import { searchLink } from '../links.ts'
import { Hex } from '../parts/hex.tsx'
import { Fact } from '../parts/states.tsx'
import { BatchLink } from './batch.tsx'

export function Facts({ transfer, asOf, reference }: { transfer: Transfer; asOf: AsOf; reference?: string }) {
  const { id, sender, recipient, ref, numbered, paid_out: paidOut, deadline, source, destination, refund } = transfer
  const transactions = [
    ['Sent', source],
    [refund ? 'Turned back' : 'Delivery', destination],
    ['Refund', refund?.destination],
  ] as const
  return (
    <section class="card" aria-labelledby="details">
      <h2 id="details">Details</h2>
      <dl class="facts stacked">
        {reference && <Fact label="Reference">{reference}</Fact>}
        {numbered && (
          <Fact label="Reference">
            Number {numbered.number} of series {numbered.series}
          </Fact>
        )}
        {paidOut && <Fact label="Paid out in the wind-down">{dollars(paidOut)}</Fact>}
        {sender && (
          <Fact label="From">
            <Hex value={getAddress(sender)} href={searchLink(sender)} />
          </Fact>
        )}
        {recipient && (
          <Fact label="To">
            <Hex value={getAddress(recipient)} href={searchLink(recipient)} />
          </Fact>
        )}
        {transactions.map(
          ([what, tx]) =>
            tx && (
              <Fact key={what} label={`${what} on ${ledgerNames[tx.ledger]}${tx.block ? `, block ${tx.block}` : ''}`}>
                <Hex value={tx.hash} href={explorerLink(tx.ledger, 'tx', tx.hash)} />
                {tx.block && <BatchLink hash={tx.hash} />}
              </Fact>
            ),
        )}
        {transfer.void?.tx && (
          <Fact label="Carried out before the repair in">
            <Hex value={transfer.void.tx} href={explorerLink(routes[transfer.direction].to, 'tx', transfer.void.tx)} />
          </Fact>
        )}
        {!reference && !numbered && ref && ref !== zeroHash && (
          <Fact label="Hash of its reference">
            <Hex value={ref} />
          </Fact>
        )}
        {id && <Fact label={transfer.stage === 'confirming' ? 'ID, which may change until it is confirmed' : 'ID'}>{id}</Fact>}
        {deadline && !destination && <Fact label="Refunded if not delivered by">{moment(deadline)}</Fact>}
        <Fact label="As of">{blocksOf(asOf)}</Fact>
      </dl>
    </section>
  )
}

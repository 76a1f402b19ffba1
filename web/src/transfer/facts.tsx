import type { AsOf, Transfer } from '@trestle/sdk'
import { getAddress, zeroHash } from 'viem'
import { blocksOf, dollars, explorerLink, labelOfLedger, ledgerNames, moment, routes, txOnLedger } from '../format.ts'
import { searchLink } from '../links.ts'
import { Hex } from '../parts/hex.tsx'
import { Fact } from '../parts/states.tsx'
import { BatchLink } from './batch.tsx'

export function Facts({ transfer, asOf, reference }: { transfer: Transfer; asOf: AsOf; reference?: string }) {
  const { id, sender, recipient, ref, numbered, paid_out: paidOut, deadline, source, destination, refund } = transfer
  const { offer, fill, onward, order_fee: orderFee, refund_to: refundTo, first_leg: firstLeg } = transfer
  const arrival = onward?.deposit?.destination
  const transactions = [
    ['Sent', source],
    ['Paid by a filler', fill?.tx],
    [
      refund ? 'Turned back' : transfer.stage === 'repaid' ? 'Filler repaid' : onward ? 'Passed through' : 'Delivery',
      destination,
    ],
    ['Forwarded', onward?.forwarded],
    ['Returned', onward?.returned],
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
        {fill && <Fact label="Received">{dollars(fill.received)}</Fact>}
        {offer && (fill || !destination) && (
          <Fact label={fill ? "Filler's fee" : 'Fee, if a filler pays it'}>{dollars(offer.fee)}</Fact>
        )}
        {orderFee && <Fact label="Fee for sending it">{dollars(orderFee.amount)}</Fact>}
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
        {fill && (
          <Fact label="Filler">
            <Hex value={getAddress(fill.filler)} href={explorerLink('brindle', 'address', fill.filler)} />
          </Fact>
        )}
        {refundTo && (
          <Fact label={`Any refund on ${ledgerNames.ashgrove} goes to`}>
            <Hex value={getAddress(refundTo)} href={searchLink(refundTo)} />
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
        {arrival && (
          <Fact
            label={`${onward?.deposit?.skipped ? 'Turned back' : 'Delivery'} on ${labelOfLedger(arrival.ledger_name)}, block ${arrival.block}`}
          >
            <Hex value={arrival.hash} href={txOnLedger(arrival)} />
          </Fact>
        )}
        {firstLeg && (
          <Fact label="It carries on">
            <a href={`#/transfer/${firstLeg}`}>{firstLeg}</a>
          </Fact>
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
        {deadline && !destination && !fill && <Fact label="Refunded if not delivered by">{moment(deadline)}</Fact>}
        <Fact label="As of">{blocksOf(asOf)}</Fact>
      </dl>
    </section>
  )
}

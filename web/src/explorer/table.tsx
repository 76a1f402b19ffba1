import type { Transfer } from '@trestle/sdk'
import type { VNode } from 'preact'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { ago, dollars, duration, moment, shorten } from '../format.ts'
import { searchLink, transferLink } from '../links.ts'
import { Route } from '../parts/chain.tsx'
import { Badge } from '../parts/states.tsx'
import { labelOf, secondsTaken } from '../story.ts'

/** `account` is shown as "you". */
type Options = { account?: Address }

const columns = { sum: 'Amount', way: 'Route', sender: 'From', recipient: 'To', sent: 'Sent', took: 'Took', state: 'Status' }

/** Where it has little room, each row takes three lines. */
export function TransferTable({ transfers, ...options }: Options & { transfers: Transfer[] }): VNode {
  return (
    <div class="transfers">
      <table>
        <thead>
          <tr>
            {Object.entries(columns).map(([name, title]) => (
              <th key={name} scope="col" class={name}>
                {title}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {transfers.map((transfer) => (
            <Row key={`${transfer.source.hash}/${transfer.id ?? transfer.ref}`} transfer={transfer} {...options} />
          ))}
        </tbody>
      </table>
    </div>
  )
}

function Row({ transfer, account }: Options & { transfer: Transfer }): VNode {
  const { kind, amount, sender, recipient, source, fill } = transfer
  const paidOut = fill?.received ?? transfer.paid_out
  const [[label, tone], seconds] = [labelOf(transfer), secondsTaken(transfer)]
  const party = (address?: Address): VNode | undefined =>
    address && (
      <a href={searchLink(address)} title={address}>
        {account && isAddressEqual(address, account) ? 'you' : shorten(getAddress(address))}
      </a>
    )
  return (
    <tr>
      <th scope="row" class="sum">
        <a href={transferLink(transfer)}>
          {amount ? dollars(paidOut ?? amount) : shorten(source.hash)}
          <span class="spoken"> {label}</span>
        </a>
        {kind === 'refund' && <small> refund</small>}
        {paidOut && paidOut !== amount && <small> of {dollars(amount ?? '0')}</small>}
      </th>
      <td class="way">
        <Route transfer={transfer} />
      </td>
      <td class="sender">{party(sender)}</td>
      <td class="recipient">{party(recipient)}</td>
      <td class="sent">
        {source.time && (
          <time dateTime={source.time} title={moment(source.time)}>
            {ago(source.time)}
          </time>
        )}
      </td>
      <td class="took">{seconds !== undefined && duration(seconds)}</td>
      <td class="state">
        <Badge tone={tone}>{label}</Badge>
      </td>
    </tr>
  )
}

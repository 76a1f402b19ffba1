import type { VNode } from 'preact'
import { shorten } from '../format.ts'
import { linkFor } from '../links.ts'
import type { Wallet } from '../wallet.ts'
import { Icon, type IconName } from './icon.tsx'

const sections: { name: string; icon: IconName; pages: string[] }[] = [
  { name: 'Send', icon: 'swap', pages: ['send', 'redeem'] },
  { name: 'Transfers', icon: 'list', pages: ['transfers', 'transfer', 'tx', 'paid', 'batch'] },
  { name: 'Status', icon: 'pulse', pages: ['status'] },
]

export function Header({ page, wallet: { connection, disconnect } }: { page: string; wallet: Wallet }): VNode {
  return (
    <header class="top">
      <a class="brand" href="#/send">
        <img src="icon.svg" alt="" width="30" height="30" /> Trestle
      </a>
      <nav aria-label="Main">
        {sections.map(({ name, icon, pages }) => (
          <a key={name} href={`#/${pages[0]}`} aria-current={pages.includes(page) ? 'page' : undefined}>
            <Icon name={icon} />
            {name}
          </a>
        ))}
      </nav>
      <Search />
      {connection && (
        <div class="account">
          <a href={linkFor(connection.address)} title={`Your transfers, from ${connection.name}`}>
            <Icon name="wallet" /> {shorten(connection.address)}
          </a>
          <button type="button" onClick={disconnect} aria-label="Disconnect" title="Disconnect">
            <Icon name="exit" />
          </button>
        </div>
      )}
    </header>
  )
}

function Search(): VNode {
  function search(event: SubmitEvent) {
    event.preventDefault()
    const form = event.currentTarget as HTMLFormElement
    location.hash = linkFor(String(new FormData(form).get('text')))
    form.reset()
  }
  return (
    <search>
      <form onSubmit={search}>
        <Icon name="search" />
        <input
          type="search"
          name="text"
          aria-label="Find a transfer"
          placeholder="Reference, address, transaction or ID"
          maxLength={256}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
        />
      </form>
    </search>
  )
}

// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package bindings

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// Authorization is an auto generated low-level Go binding around an user-defined struct.
type Authorization struct {
	Owner       common.Address
	ValidBefore *big.Int
	Batches     [32]byte
	Signature   []byte
}

// CapLimits is an auto generated low-level Go binding around an user-defined struct.
type CapLimits struct {
	Daily         uint64
	Burst         uint64
	RefillSeconds uint32
}

// Config is an auto generated low-level Go binding around an user-defined struct.
type Config struct {
	RemoteChainId       *big.Int
	Remote              common.Address
	RemoteToken         common.Address
	Predecessor         common.Address
	LaneLimits          [3]*big.Int
	Confirmations       [3]uint32
	FinalityTag         uint8
	CheckpointSize      uint32
	OneDeliveryPerBlock bool
	Caps                CapLimits
	Terms               Terms
	Roles               Roles
}

// IControlsPause is an auto generated low-level Go binding around an user-defined struct.
type IControlsPause struct {
	Id        uint64
	PausedAt  uint64
	ResumedAt uint64
}

// IEndpointStatus is an auto generated low-level Go binding around an user-defined struct.
type IEndpointStatus struct {
	Governance          common.Address
	References          common.Address
	Phase               uint8
	Successor           common.Address
	Closings            uint64
	Paused              bool
	LastPause           IControlsPause
	Epoch               uint64
	RepairedAt          uint64
	Threshold           uint8
	Signers             []common.Address
	LaneLimits          [3]*big.Int
	Confirmations       IOutboxConfirmations
	FinalityTag         uint8
	Terms               Terms
	Outbox              [3]Tally
	CheckpointSize      uint32
	OneDeliveryPerBlock bool
	Cursors             [3]Tally
	Allowance           IInboxAllowance
}

// IGovernanceChange is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceChange struct {
	Id          [32]byte
	Target      common.Address
	Selector    [4]byte
	ReadyAt     uint64
	BlockNumber uint64
}

// IGovernanceReplacement is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceReplacement struct {
	Account common.Address
	ReadyAt uint64
	Nonce   uint32
}

// IGovernanceStatus is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceStatus struct {
	Admin          common.Address
	NominatedAdmin common.Address
	Guardian       common.Address
	Monitors       []common.Address
	Scheduled      []IGovernanceChange
	Replacements   [2]IGovernanceReplacement
}

// IInboxAllowance is an auto generated low-level Go binding around an user-defined struct.
type IInboxAllowance struct {
	Limits    CapLimits
	DailyRoom [3]uint64
	BurstRoom [3]uint64
}

// IInboxAttestation is an auto generated low-level Go binding around an user-defined struct.
type IInboxAttestation struct {
	Checkpoint [3]Position
	Signatures []byte
}

// IInboxProgress is an auto generated low-level Go binding around an user-defined struct.
type IInboxProgress struct {
	Sent     [3]Position
	Epoch    uint64
	Consumed [3]Position
}

// IInboxRepair is an auto generated low-level Go binding around an user-defined struct.
type IInboxRepair struct {
	Epoch   uint64
	Found   [3][32]byte
	Cursors [3]Position
	Values  [3]*big.Int
	Voids   []IInboxVoidWord
	Basis   [2]IInboxProgress
}

// IInboxRun is an auto generated low-level Go binding around an user-defined struct.
type IInboxRun struct {
	Attestation uint8
	Entries     []byte
}

// IInboxVoidWord is an auto generated low-level Go binding around an user-defined struct.
type IInboxVoidWord struct {
	Lane  uint8
	Index uint64
	Bits  *big.Int
}

// IMinterBurn is an auto generated low-level Go binding around an user-defined struct.
type IMinterBurn struct {
	Amount    *big.Int
	ChainId   *big.Int
	Recipient common.Address
	Ref       [32]byte
}

// IOutboxConfirmations is an auto generated low-level Go binding around an user-defined struct.
type IOutboxConfirmations struct {
	Current   [3]uint32
	Previous  [3]uint32
	ChangedAt uint64
}

// IReferencesHistory is an auto generated low-level Go binding around an user-defined struct.
type IReferencesHistory struct {
	Batches        [32]byte
	LastBatchAt    uint64
	Authorizations [24]byte
}

// IVaultDebt is an auto generated low-level Go binding around an user-defined struct.
type IVaultDebt struct {
	Creditor common.Address
	Amount   *big.Int
}

// IVaultDeposit is an auto generated low-level Go binding around an user-defined struct.
type IVaultDeposit struct {
	Recipient common.Address
	Amount    *big.Int
	Lifetime  uint32
	Ref       [32]byte
}

// IVaultPayoutRules is an auto generated low-level Go binding around an user-defined struct.
type IVaultPayoutRules struct {
	Gas   uint32
	Probe bool
}

// Position is an auto generated low-level Go binding around an user-defined struct.
type Position struct {
	Count uint64
	Hash  [32]byte
}

// Roles is an auto generated low-level Go binding around an user-defined struct.
type Roles struct {
	Admin     common.Address
	Guardian  common.Address
	Monitors  []common.Address
	Signers   []common.Address
	Threshold uint8
	Timelock  uint32
}

// Tally is an auto generated low-level Go binding around an user-defined struct.
type Tally struct {
	Count       uint64
	Value       *big.Int
	BlockNumber uint64
	Hash        [32]byte
}

// Terms is an auto generated low-level Go binding around an user-defined struct.
type Terms struct {
	Minimum      *big.Int
	FeesGwei     [3]uint64
	FeeRecipient common.Address
}

// BackedTokenMetaData contains all meta data concerning the BackedToken contract.
var BackedTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name_\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol_\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"minted\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"minter\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"redeem\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"setMinter\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"minter\",\"type\":\"address\"}],\"name\":\"MinterSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMinter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"}]",
	ID:  "e03d858f17610f13df3e4950829e560171",
	Bin: "0x610180806040523461045e57611418803803809161001d8285610462565b833981019060408183031261045e5780516001600160401b03811161045e5782610048918301610485565b60208201519092906001600160401b03811161045e576100689201610485565b906040918251916100798484610462565b60018352603160f81b6020840190815281519092906001600160401b03811161036357600354600181811c91168015610454575b602082101461034557601f81116103e6575b50806020601f8211600114610382575f91610377575b508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103635760045490600182811c92168015610359575b60208310146103455781601f8493116102cf575b50602090601f8311600114610269575f9261025e575b50508160011b915f199060031b1c1916176004555b610154816104da565b61012052610161836104da565b6101405260208151910120918260e05251902080610100524660a05282519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f84528483015260608201524660808201523060a082015260a081526101cc60c082610462565b5190206080523060c05233610160819052600880546001600160a01b031916909117905551610ed29081610546823960805181610c36015260a05181610cf3015260c05181610c00015260e05181610c8501526101005181610cab0152610120518161056b01526101405181610594015261016051818181610108015281816103da015281816106d601526108740152f35b015190505f80610136565b60045f9081528281209350601f198516905b8181106102b7575090846001959493921061029f575b505050811b0160045561014b565b01515f1960f88460031b161c191690555f8080610291565b9293602060018192878601518155019501930161027b565b828111156101205760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020851061033d575b849392601f0160051c82900391015f5b82811061032d575050610120565b5f8183015585945060010161031f565b5f915061030f565b634e487b7160e01b5f52602260045260245ffd5b91607f169161010c565b634e487b7160e01b5f52604160045260245ffd5b90508301515f6100d5565b60035f9081528181209250601f198416905b8181106103ce575090836001949392106103b6575b5050811b016003556100e9565b8501515f1960f88460031b161c191690555f806103a9565b9192602060018192868a015181550194019201610394565b818111156100bf5760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044c575b81601f9101920160051c03905f5b82811061043f5750506100bf565b5f82820155600101610431565b5f9150610423565b90607f16906100ad565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036357604052565b81601f8201121561045e578051906001600160401b03821161036357604051926104b9601f8401601f191660200185610462565b8284526020838301011161045e57815f9260208093018386015e8301015290565b601f8151116105055760208151910151602082106104f6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde03146109a757508063075461721461097f578063095ea7b31461095957806318160ddd1461093c5780631e9a69501461085457806323b872dd14610775578063313ce5671461075a5780633644e5151461073857806340c10f19146106ba57806370a08231146106835780637ecebe001461064b57806384b0196e1461055357806395d89b411461044757806396c1e522146103b0578063a9059cbb1461037f578063d505accf1461023a578063dd62ed3e146101ea578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a957610105610a83565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b0319166001600160a01b039290921691821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610138565b5f80fd5b346101a95760203660031901126101a9576001600160a01b036101ce610a83565b165f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a957610203610a83565b61020b610a99565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b346101a95760e03660031901126101a957610253610a83565b61025b610a99565b604435906064359260843560ff811681036101a95784421161036c5761032f6103389160018060a01b03841696875f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528a604084015260018060a01b038916606084015289608084015260a083015260c082015260c081526102fd60e082610aaf565b519020610308610bfd565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610dba565b90929192610e3d565b6001600160a01b031684810361035557506103539350610d19565b005b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576103a561039b610a83565b6024359033610b79565b602060405160018152f35b346101a95760403660031901126101a9576103c9610a83565b602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610432575b6101815760018060a01b03165f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b031633141561040a565b346101a9575f3660031901126101a9576040515f6004548060011c90600181168015610549575b6020831081146105355782855290811561051157506001146104b3575b6104af8361049b81850382610aaf565b604051918291602083526020830190610a5f565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b8082106104f75750909150810160200161049b61048b565b9192600181602092548385880101520191019092916104df565b60ff191660208086019190915291151560051b8401909101915061049b905061048b565b634e487b7160e01b5f52602260045260245ffd5b91607f169161046e565b346101a9575f3660031901126101a9576105ef61058f7f0000000000000000000000000000000000000000000000000000000000000000610d7c565b6105b87f0000000000000000000000000000000000000000000000000000000000000000610d7c565b60206105fd604051926105cb8385610aaf565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610a5f565b908582036040870152610a5f565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061063457505050500390f35b835185528695509381019392810192600101610625565b346101a95760203660031901126101a9576001600160a01b0361066c610a83565b165f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576001600160a01b036106a4610a83565b165f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576106d3610a83565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610723575b6101815761071960209160243590610ae5565b6040519015158152f35b506008546001600160a01b0316331415610706565b346101a9575f3660031901126101a9576020610752610bfd565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a95761078e610a83565b610796610a99565b6001600160a01b0382165f818152600160209081526040808320338452909152902054909260443592915f1981106107d4575b506103a59350610b79565b838110610839578415610826573315610813576103a5945f52600160205260405f2060018060a01b0333165f526020528360405f2091039055846107c9565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a95761086d610a83565b60243590337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610927575b610181576001600160a01b0316801561091457805f525f60205260405f20548281106108fb576020835f945f516020610eb25f395f51905f52938587528684520360408620558060025403600255604051908152a3005b9063391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108a4565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576103a5610975610a83565b6024359033610d19565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a55575b6020831081146105355782855290811561051157506001146109f7576104af8361049b81850382610aaf565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a3b5750909150810160200161049b61048b565b919260018160209254838588010152019101909291610a23565b91607f16916109cb565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b03821682036101a957565b602435906001600160a01b03821682036101a957565b90601f8019910116810190811067ffffffffffffffff821117610ad157604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f8181526009602052604090205490919060ff16610b73578115610b605760025490808201809211610b4c5760205f516020610eb25f395f51905f52915f9360025584845283825260408420818154019055604051908152a3600190565b634e487b7160e01b5f52601160045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b50505f90565b6001600160a01b0316908115610914576001600160a01b0316918215610b6057815f525f60205260405f2054818110610be457815f516020610eb25f395f51905f5292602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610cf0575b15610c58577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610cea60c082610aaf565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610c2f565b6001600160a01b0316908115610826576001600160a01b03169182156108135760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610dab5760405191610d98604084610aaf565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e32579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e27575f516001600160a01b03811615610e1d57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610e9d5780610e4f575050565b60018103610e665763f645eedf60e01b5f5260045ffd5b60028103610e81575063fce698f760e01b5f5260045260245ffd5b600314610e8b5750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef",
}

// BackedToken is an auto generated Go binding around an Ethereum contract.
type BackedToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *BackedToken) GetABI() abi.ABI {
	return c.abi
}

// NewBackedToken creates a new instance of BackedToken.
func NewBackedToken() *BackedToken {
	parsed, err := BackedTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &BackedToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *BackedToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(string name_, string symbol_) returns()
func (backedToken *BackedToken) PackConstructor(name_ string, symbol_ string) []byte {
	enc, err := backedToken.abi.Pack("", name_, symbol_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) PackDOMAINSEPARATOR() []byte {
	enc, err := backedToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return backedToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := backedToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := backedToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return backedToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackApprove(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) PackBalanceOf(account common.Address) []byte {
	enc, err := backedToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return backedToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) PackDecimals() []byte {
	enc, err := backedToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) TryPackDecimals() ([]byte, error) {
	return backedToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := backedToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("mint", to, amount)
}

// UnpackMint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x40c10f19.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) UnpackMint(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("mint", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) PackMinter() []byte {
	enc, err := backedToken.abi.Pack("minter")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) TryPackMinter() ([]byte, error) {
	return backedToken.abi.Pack("minter")
}

// UnpackMinter is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x07546172.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) UnpackMinter(data []byte) (common.Address, error) {
	out, err := backedToken.abi.Unpack("minter", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) PackName() []byte {
	enc, err := backedToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) TryPackName() ([]byte, error) {
	return backedToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) UnpackName(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) PackNonces(owner common.Address) []byte {
	enc, err := backedToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return backedToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) PackRedeem(from common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("redeem", from, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) TryPackRedeem(from common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("redeem", from, amount)
}

// PackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) PackRefused(account common.Address) []byte {
	enc, err := backedToken.abi.Pack("refused", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) TryPackRefused(account common.Address) ([]byte, error) {
	return backedToken.abi.Pack("refused", account)
}

// UnpackRefused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe01940f3.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) UnpackRefused(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("refused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackSetMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfca3b5aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMinter(address successor) returns()
func (backedToken *BackedToken) PackSetMinter(successor common.Address) []byte {
	enc, err := backedToken.abi.Pack("setMinter", successor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfca3b5aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMinter(address successor) returns()
func (backedToken *BackedToken) TryPackSetMinter(successor common.Address) ([]byte, error) {
	return backedToken.abi.Pack("setMinter", successor)
}

// PackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRefused(address account, bool isRefused) returns()
func (backedToken *BackedToken) PackSetRefused(account common.Address, isRefused bool) []byte {
	enc, err := backedToken.abi.Pack("setRefused", account, isRefused)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRefused(address account, bool isRefused) returns()
func (backedToken *BackedToken) TryPackSetRefused(account common.Address, isRefused bool) ([]byte, error) {
	return backedToken.abi.Pack("setRefused", account, isRefused)
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) PackSymbol() []byte {
	enc, err := backedToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) TryPackSymbol() ([]byte, error) {
	return backedToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) UnpackSymbol(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) PackTotalSupply() []byte {
	enc, err := backedToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) TryPackTotalSupply() ([]byte, error) {
	return backedToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// BackedTokenApproval represents a Approval event raised by the BackedToken contract.
type BackedTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const BackedTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (BackedTokenApproval) ContractEventName() string {
	return BackedTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (backedToken *BackedToken) UnpackApprovalEvent(log *types.Log) (*BackedTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenApproval)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the BackedToken contract.
type BackedTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const BackedTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (BackedTokenEIP712DomainChanged) ContractEventName() string {
	return BackedTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (backedToken *BackedToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*BackedTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenMinterSet represents a MinterSet event raised by the BackedToken contract.
type BackedTokenMinterSet struct {
	Minter common.Address
	Raw    *types.Log // Blockchain specific contextual infos
}

const BackedTokenMinterSetEventName = "MinterSet"

// ContractEventName returns the user-defined event name.
func (BackedTokenMinterSet) ContractEventName() string {
	return BackedTokenMinterSetEventName
}

// UnpackMinterSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MinterSet(address indexed minter)
func (backedToken *BackedToken) UnpackMinterSetEvent(log *types.Log) (*BackedTokenMinterSet, error) {
	event := "MinterSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenMinterSet)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenTransfer represents a Transfer event raised by the BackedToken contract.
type BackedTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const BackedTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (BackedTokenTransfer) ContractEventName() string {
	return BackedTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (backedToken *BackedToken) UnpackTransferEvent(log *types.Log) (*BackedTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenTransfer)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (backedToken *BackedToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["NotMinter"].ID.Bytes()[:4]) {
		return backedToken.UnpackNotMinterError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return backedToken.UnpackStringTooLongError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// BackedTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func BackedTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureError(raw []byte) (*BackedTokenECDSAInvalidSignature, error) {
	out := new(BackedTokenECDSAInvalidSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func BackedTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*BackedTokenECDSAInvalidSignatureLength, error) {
	out := new(BackedTokenECDSAInvalidSignatureLength)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func BackedTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*BackedTokenECDSAInvalidSignatureS, error) {
	out := new(BackedTokenECDSAInvalidSignatureS)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func BackedTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*BackedTokenERC20InsufficientAllowance, error) {
	out := new(BackedTokenERC20InsufficientAllowance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func BackedTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientBalanceError(raw []byte) (*BackedTokenERC20InsufficientBalance, error) {
	out := new(BackedTokenERC20InsufficientBalance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the BackedToken contract.
type BackedTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func BackedTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (backedToken *BackedToken) UnpackERC20InvalidApproverError(raw []byte) (*BackedTokenERC20InvalidApprover, error) {
	out := new(BackedTokenERC20InvalidApprover)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the BackedToken contract.
type BackedTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func BackedTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (backedToken *BackedToken) UnpackERC20InvalidReceiverError(raw []byte) (*BackedTokenERC20InvalidReceiver, error) {
	out := new(BackedTokenERC20InvalidReceiver)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func BackedTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (backedToken *BackedToken) UnpackERC20InvalidSenderError(raw []byte) (*BackedTokenERC20InvalidSender, error) {
	out := new(BackedTokenERC20InvalidSender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func BackedTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (backedToken *BackedToken) UnpackERC20InvalidSpenderError(raw []byte) (*BackedTokenERC20InvalidSpender, error) {
	out := new(BackedTokenERC20InvalidSpender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the BackedToken contract.
type BackedTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func BackedTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (backedToken *BackedToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*BackedTokenERC2612ExpiredSignature, error) {
	out := new(BackedTokenERC2612ExpiredSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the BackedToken contract.
type BackedTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func BackedTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (backedToken *BackedToken) UnpackERC2612InvalidSignerError(raw []byte) (*BackedTokenERC2612InvalidSigner, error) {
	out := new(BackedTokenERC2612InvalidSigner)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the BackedToken contract.
type BackedTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func BackedTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (backedToken *BackedToken) UnpackInvalidAccountNonceError(raw []byte) (*BackedTokenInvalidAccountNonce, error) {
	out := new(BackedTokenInvalidAccountNonce)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidShortString represents a InvalidShortString error raised by the BackedToken contract.
type BackedTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func BackedTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (backedToken *BackedToken) UnpackInvalidShortStringError(raw []byte) (*BackedTokenInvalidShortString, error) {
	out := new(BackedTokenInvalidShortString)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenNotMinter represents a NotMinter error raised by the BackedToken contract.
type BackedTokenNotMinter struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMinter(address caller)
func BackedTokenNotMinterErrorID() common.Hash {
	return common.HexToHash("0x361c31f27e729a8322ec0a67a437cd1a685fbc0124c358ce2bac49ea8a779111")
}

// UnpackNotMinterError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMinter(address caller)
func (backedToken *BackedToken) UnpackNotMinterError(raw []byte) (*BackedTokenNotMinter, error) {
	out := new(BackedTokenNotMinter)
	if err := backedToken.abi.UnpackIntoInterface(out, "NotMinter", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenStringTooLong represents a StringTooLong error raised by the BackedToken contract.
type BackedTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func BackedTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (backedToken *BackedToken) UnpackStringTooLongError(raw []byte) (*BackedTokenStringTooLong, error) {
	out := new(BackedTokenStringTooLong)
	if err := backedToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenMetaData contains all meta data concerning the DollarToken contract.
var DollarTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"issuer\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"authorizationState\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"blacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"cancelAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isBlacklisted\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"owner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"name\":\"receiveWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"receiveWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"renounceOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"transferOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"transferWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"unBlacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationUsed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Blacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferred\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"UnBlacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AccountBlacklisted\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"ERC3009InvalidAuthorizationTime\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC3009InvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"ERC3009UsedAuthorization\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"OwnableInvalidOwner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"OwnableUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SupplyTooLarge\",\"type\":\"error\"}]",
	ID:  "220691544a5b47696b707591afd423b56a",
	Bin: "0x61016080604052346104d657602081611be7803803809161002082856104da565b8339810103126104d657516001600160a01b038116908190036104d65760405161004b6040826104da565b600f8152602081016e29ba30b73216b4b7102237b63630b960891b8152604051906100776040836104da565b600f82526e29ba30b73216b4b7102237b63630b960891b6020830152604051926100a26040856104da565b60038452621554d160ea1b6020850152604051936100c16040866104da565b60018552603160f81b60208601908152845190946001600160401b0382116103d15760035490600182811c921680156104cc575b60208310146103b35781601f849311610456575b50602090601f83116001146103f0575f926103e5575b50508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103d15760045490600182811c921680156103c7575b60208310146103b35781601f84931161033d575b50602090601f83116001146102d7575f926102cc575b50508160011b915f199060031b1c1916176004555b61019f816104fd565b610120526101ac846104fd565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a0815261021560c0826104da565b5190206080523060c05280156102b957600980546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a361167e90816105698239608051816110c2015260a0518161117f015260c0518161108c015260e0518161111101526101005181611137015261012051816107a8015261014051816107d10152f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f80610181565b60045f9081528281209350601f198516905b818110610325575090846001959493921061030d575b505050811b01600455610196565b01515f1960f88460031b161c191690555f80806102ff565b929360206001819287860151815501950193016102e9565b8281111561016b5760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b602085106103ab575b849392601f0160051c82900391015f5b82811061039b57505061016b565b5f8183015585945060010161038d565b5f915061037d565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610157565b634e487b7160e01b5f52604160045260245ffd5b015190505f8061011f565b60035f9081528281209350601f198516905b81811061043e5750908460019594939210610426575b505050811b01600355610134565b01515f1960f88460031b161c191690555f8080610418565b92936020600181928786015181550195019301610402565b828111156101095760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b602085106104c4575b849392601f0160051c82900391015f5b8281106104b4575050610109565b5f818301558594506001016104a6565b5f9150610496565b91607f16916100f5565b5f80fd5b601f909101601f19168101906001600160401b038211908210176103d157604052565b601f815111610528576020815191015160208210610519571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610dee57508063095ea7b314610dc857806318160ddd14610dab5780631a89526614610d4157806323b872dd14610c59578063313ce56714610c3e5780633644e51514610c1c5780633f4ba83a14610bae57806340c10f1914610aa05780635a049a70146109cd5780635c975abb146109a857806370a0823114610969578063715018a6146109215780637ecebe00146108e95780638456cb591461088857806384b0196e1461079057806388b7ab63146106c45780638da5cb5b1461069c57806395d89b4114610590578063a9059cbb1461055f578063d505accf14610444578063dd62ed3e146103f4578063e3ee160e1461034a578063e94a010214610301578063ef55bec61461025a578063f2fde38b146101e7578063f9f92be4146101805763fe575a871461014f575f80fd5b3461017c57602036600319011261017c57602061017261016d610eca565b611011565b6040519015158152f35b5f80fd5b3461017c57602036600319011261017c57610199610eca565b6101a1611032565b6001600160a01b03165f8181526020819052604081208054600160ff1b1790557fffa4e6181777692565cf28528fc88fd1516ea86b56da075235fa575af6a4b8559080a2005b3461017c57602036600319011261017c57610200610eca565b610208611032565b6001600160a01b0316801561024757600980546001600160a01b0319811683179091556001600160a01b03165f51602061163e5f395f51905f525f80a3005b631e4fbdf760e01b5f525f60045260245ffd5b3461017c576102b66102a961029b6102bf6102b161027736610ef6565b949996979c95839c898f93969d839c95968f8f60405196879560208701998a610f89565b03601f198101835282610f54565b5190206111a5565b61143e565b909291926114c1565b6001600160a01b03908116908716036102f2576102f0956102eb826001600160a01b0381163314610fe9565b611270565b005b631df081fd60e21b5f5260045ffd5b3461017c57604036600319011261017c576001600160a01b03610322610eca565b165f52600860205260405f206024355f52602052602060ff60405f2054166040519015158152f35b3461017c576103dd6102b661035e36610ef6565b9060409a93999294989a97959751946102b1602087017f7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a226781528d60018060a01b03169788604082015260018060a01b038a1660608201528a60808201528b60a08201528c60c08201528d60e082015260e081526102a961010082610f54565b6001600160a01b0316036102f2576102f095611270565b3461017c57604036600319011261017c5761040d610eca565b610415610ee0565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b3461017c5760e036600319011261017c5761045d610eca565b610465610ee0565b604435906064359260843560ff8116810361017c5784421161054c576102b661051a9160018060a01b03841696875f52600760205260405f20918254926001840190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c985528a604085015260018060a01b038916606085015289608085015260a084015260c083015260c0825261050760e083610f54565b6102b160c4359360a435935190206111a5565b6001600160a01b031684810361053557506102f093506113db565b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b3461017c57604036600319011261017c5761058561057b610eca565b602435903361132c565b602060405160018152f35b3461017c575f36600319011261017c576040515f6004548060011c90600181168015610692575b60208310811461067e5782855290811561065a57506001146105fc575b6105f8836105e481850382610f54565b604051918291602083526020830190610ea6565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b808210610640575090915081016020016105e46105d4565b919260018160209254838588010152019101909291610628565b60ff191660208086019190915291151560051b840190910191506105e490506105d4565b634e487b7160e01b5f52602260045260245ffd5b91607f16916105b7565b3461017c575f36600319011261017c576009546040516001600160a01b039091168152602090f35b3461017c5760e036600319011261017c576106dd610eca565b6106e5610ee0565b6044356064356084359160a4359360c4356001600160401b03811161017c573660238201121561017c5780600401356001600160401b03811161017c57366024828401011161017c578361076c89602461077295610762886107548e8e8e6040519a8b95602087019a8b610f89565b03601f198101875286610f54565b01925190206111a5565b896111cb565b156102f2576102f0956102eb826001600160a01b0381163314610fe9565b3461017c575f36600319011261017c5761082c6107cc7f000000000000000000000000000000000000000000000000000000000000000061159c565b6107f57f000000000000000000000000000000000000000000000000000000000000000061159c565b602061083a604051926108088385610f54565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610ea6565b908582036040870152610ea6565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061087157505050500390f35b835185528695509381019392810192600101610862565b3461017c575f36600319011261017c576108a0611032565b6108a861157e565b6009805460ff60a01b1916600160a01b1790556040513381527f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a25890602090a1005b3461017c57602036600319011261017c576001600160a01b0361090a610eca565b165f526007602052602060405f2054604051908152f35b3461017c575f36600319011261017c57610939611032565b600980546001600160a01b031981169091555f906001600160a01b03165f51602061163e5f395f51905f528280a3005b3461017c57602036600319011261017c576001600160a01b0361098a610eca565b165f525f602052602060018060ff1b0360405f205416604051908152f35b3461017c575f36600319011261017c57602060ff60095460a01c166040519015158152f35b3461017c5760a036600319011261017c576109e6610eca565b602435906044359060ff8216820361017c57610a616102b660405160208101907f158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a1597429825260018060a01b0385169586604083015287606083015260608252610a4e608083610f54565b6102b160843593606435935190206111a5565b6001600160a01b031682036102f25782610a7a91611521565b7f1cdd46ff242716cdaa72d159d339a485b3438398348d68f09d7c8c0a59353d815f80a3005b3461017c57604036600319011261017c57610ab9610eca565b602435610ac4611032565b6001600160a01b038216918215610b9b57610add61157e565b5f8080526020527fad3228b676f7d3cd4284a5443f17f1962b36e491b30a40b2405849e597ba5fb554600160ff1b1115610b8857610b1a90611059565b60025490808201809211610b745760205f51602061165e5f395f51905f52915f9360025584845283825260408420818154019055604051908152a3600254600160ff1b1115610b6557005b6320dfe2fd60e01b5f5260045ffd5b634e487b7160e01b5f52601160045260245ffd5b63571f7b4960e01b5f525f60045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b3461017c575f36600319011261017c57610bc6611032565b60095460ff8160a01c1615610c0d5760ff60a01b19166009556040513381527f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa90602090a1005b638dfc202b60e01b5f5260045ffd5b3461017c575f36600319011261017c576020610c36611089565b604051908152f35b3461017c575f36600319011261017c57602060405160068152f35b3461017c57606036600319011261017c57610c72610eca565b610c7a610ee0565b60443590610c8733611059565b6001600160a01b0383165f8181526001602090815260408083203384529091529020549093905f198110610cc1575b50610585935061132c565b838110610d26578415610d13573315610d0057610585945f52600160205260405f2060018060a01b0333165f526020528360405f209103905584610cb6565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b3461017c57602036600319011261017c57610d5a610eca565b610d62611032565b6001600160a01b03165f81815260208190526040812080546001600160ff1b031690557f117e3210bb9aa7d9baff172026820255c6f6c30ba8999d1c2fd88e2848137c4e9080a2005b3461017c575f36600319011261017c576020600254604051908152f35b3461017c57604036600319011261017c57610585610de4610eca565b60243590336113db565b3461017c575f36600319011261017c575f6003548060011c90600181168015610e9c575b60208310811461067e5782855290811561065a5750600114610e3e576105f8836105e481850382610f54565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610e82575090915081016020016105e46105d4565b919260018160209254838588010152019101909291610e6a565b91607f1691610e12565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b038216820361017c57565b602435906001600160a01b038216820361017c57565b61012090600319011261017c576004356001600160a01b038116810361017c57906024356001600160a01b038116810361017c579060443590606435906084359060a4359060c43560ff8116810361017c579060e435906101043590565b90601f801991011681019081106001600160401b03821117610f7557604052565b634e487b7160e01b5f52604160045260245ffd5b7fd099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de881526001600160a01b039182166020820152911660408201526060810191909152608081019190915260a081019190915260c081019190915260e00190565b15610ff15750565b63ec442f0560e01b5f9081526001600160a01b0391909116600452602490fd5b6001600160a01b03165f90815260208190526040902054600160ff1b111590565b6009546001600160a01b0316330361104657565b63118cdaa760e01b5f523360045260245ffd5b61106281611011565b6110695750565b63571f7b4960e01b5f9081526001600160a01b0391909116600452602490fd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316148061117c575b156110e4577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a0815261117660c082610f54565b51902090565b507f000000000000000000000000000000000000000000000000000000000000000046146110bb565b6042906111b0611089565b906040519161190160f01b8352600283015260228201522090565b929190833b61121c57906111df92916115da565b506004811015611208571591826111f557505090565b6001600160a01b03918216911614919050565b634e487b7160e01b5f52602160045260245ffd5b6064835f946020969460405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161690565b9193959490926001602f1b8782161680155f146113175765ffffffffffff6112974261160e565b169019908183168111918261130b575b5050156112f457506112f29495506112bf8183611521565b6001600160a01b0382167f98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a55f80a361132c565b565b8690634a931c1760e01b5f5260045260245260445ffd5b89161190505f806112a7565b65ffffffffffff6113274361160e565b611297565b90916001600160a01b0382169182156113c8576001600160a01b038416938415610b9b5761135f6113649261135f61157e565b611059565b815f525f60205260405f20548181106113af57815f51602061165e5f395f51905f5292602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b6001600160a01b0316908115610d13576001600160a01b0316918215610d005760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b0384116114b6579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa156114ab575f516001600160a01b038116156114a157905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b600481101561120857806114d3575050565b600181036114ea5763f645eedf60e01b5f5260045ffd5b60028103611505575063fce698f760e01b5f5260045260245ffd5b60031461150f5750565b6335e2f38360e21b5f5260045260245ffd5b60018060a01b0316805f52600860205260405f20825f5260205260ff60405f205416611569575f52600860205260405f20905f5260205260405f20600160ff19825416179055565b638f7808c160e01b5f5260045260245260445ffd5b60ff60095460a01c1661158d57565b63d93c066560e01b5f5260045ffd5b60ff811690601f82116115cb57604051916115b8604084610f54565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b9060418303611604576115fd9250602081013591604082359201355f1a9061143e565b9192909190565b50505f9160029190565b65ffffffffffff81116116265765ffffffffffff1690565b6306dfcc6560e41b5f52603060045260245260445ffdfe8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e0ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef",
}

// DollarToken is an auto generated Go binding around an Ethereum contract.
type DollarToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *DollarToken) GetABI() abi.ABI {
	return c.abi
}

// NewDollarToken creates a new instance of DollarToken.
func NewDollarToken() *DollarToken {
	parsed, err := DollarTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &DollarToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *DollarToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address issuer) returns()
func (dollarToken *DollarToken) PackConstructor(issuer common.Address) []byte {
	enc, err := dollarToken.abi.Pack("", issuer)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) PackDOMAINSEPARATOR() []byte {
	enc, err := dollarToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return dollarToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := dollarToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := dollarToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackApprove(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) PackAuthorizationState(authorizer common.Address, nonce [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("authorizationState", authorizer, nonce)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) TryPackAuthorizationState(authorizer common.Address, nonce [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("authorizationState", authorizer, nonce)
}

// UnpackAuthorizationState is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe94a0102.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) UnpackAuthorizationState(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("authorizationState", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) PackBalanceOf(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) PackBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("blacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) TryPackBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("blacklist", account)
}

// PackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) PackDecimals() []byte {
	enc, err := dollarToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) TryPackDecimals() ([]byte, error) {
	return dollarToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := dollarToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) PackIsBlacklisted(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("isBlacklisted", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) TryPackIsBlacklisted(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("isBlacklisted", account)
}

// UnpackIsBlacklisted is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfe575a87.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) UnpackIsBlacklisted(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("isBlacklisted", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("mint", to, amount)
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) PackName() []byte {
	enc, err := dollarToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) TryPackName() ([]byte, error) {
	return dollarToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) UnpackName(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) PackNonces(owner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) PackOwner() []byte {
	enc, err := dollarToken.abi.Pack("owner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) TryPackOwner() ([]byte, error) {
	return dollarToken.abi.Pack("owner")
}

// UnpackOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8da5cb5b.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) UnpackOwner(data []byte) (common.Address, error) {
	out, err := dollarToken.abi.Unpack("owner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) PackPause() []byte {
	enc, err := dollarToken.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) TryPackPause() ([]byte, error) {
	return dollarToken.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) PackPaused() []byte {
	enc, err := dollarToken.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) TryPackPaused() ([]byte, error) {
	return dollarToken.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) UnpackPaused(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x88b7ab63.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, bytes signature) returns()
func (dollarToken *DollarToken) PackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, signature []byte) []byte {
	enc, err := dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, signature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x88b7ab63.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, bytes signature) returns()
func (dollarToken *DollarToken) TryPackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, signature []byte) ([]byte, error) {
	return dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, signature)
}

// PackReceiveWithAuthorization0 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackReceiveWithAuthorization0(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("receiveWithAuthorization0", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReceiveWithAuthorization0 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackReceiveWithAuthorization0(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("receiveWithAuthorization0", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) PackRenounceOwnership() []byte {
	enc, err := dollarToken.abi.Pack("renounceOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) TryPackRenounceOwnership() ([]byte, error) {
	return dollarToken.abi.Pack("renounceOwnership")
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) PackSymbol() []byte {
	enc, err := dollarToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) TryPackSymbol() ([]byte, error) {
	return dollarToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) UnpackSymbol(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) PackTotalSupply() []byte {
	enc, err := dollarToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) TryPackTotalSupply() ([]byte, error) {
	return dollarToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) PackTransferOwnership(newOwner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("transferOwnership", newOwner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) TryPackTransferOwnership(newOwner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("transferOwnership", newOwner)
}

// PackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) PackUnBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("unBlacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) TryPackUnBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("unBlacklist", account)
}

// PackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) PackUnpause() []byte {
	enc, err := dollarToken.abi.Pack("unpause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) TryPackUnpause() ([]byte, error) {
	return dollarToken.abi.Pack("unpause")
}

// DollarTokenApproval represents a Approval event raised by the DollarToken contract.
type DollarTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (DollarTokenApproval) ContractEventName() string {
	return DollarTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (dollarToken *DollarToken) UnpackApprovalEvent(log *types.Log) (*DollarTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenApproval)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationCanceled represents a AuthorizationCanceled event raised by the DollarToken contract.
type DollarTokenAuthorizationCanceled struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationCanceledEventName = "AuthorizationCanceled"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationCanceled) ContractEventName() string {
	return DollarTokenAuthorizationCanceledEventName
}

// UnpackAuthorizationCanceledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationCanceled(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationCanceledEvent(log *types.Log) (*DollarTokenAuthorizationCanceled, error) {
	event := "AuthorizationCanceled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationCanceled)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationUsed represents a AuthorizationUsed event raised by the DollarToken contract.
type DollarTokenAuthorizationUsed struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationUsedEventName = "AuthorizationUsed"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationUsed) ContractEventName() string {
	return DollarTokenAuthorizationUsedEventName
}

// UnpackAuthorizationUsedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationUsed(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationUsedEvent(log *types.Log) (*DollarTokenAuthorizationUsed, error) {
	event := "AuthorizationUsed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationUsed)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenBlacklisted represents a Blacklisted event raised by the DollarToken contract.
type DollarTokenBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenBlacklistedEventName = "Blacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenBlacklisted) ContractEventName() string {
	return DollarTokenBlacklistedEventName
}

// UnpackBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Blacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackBlacklistedEvent(log *types.Log) (*DollarTokenBlacklisted, error) {
	event := "Blacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the DollarToken contract.
type DollarTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const DollarTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (DollarTokenEIP712DomainChanged) ContractEventName() string {
	return DollarTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (dollarToken *DollarToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*DollarTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenOwnershipTransferred represents a OwnershipTransferred event raised by the DollarToken contract.
type DollarTokenOwnershipTransferred struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const DollarTokenOwnershipTransferredEventName = "OwnershipTransferred"

// ContractEventName returns the user-defined event name.
func (DollarTokenOwnershipTransferred) ContractEventName() string {
	return DollarTokenOwnershipTransferredEventName
}

// UnpackOwnershipTransferredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferred(address indexed previousOwner, address indexed newOwner)
func (dollarToken *DollarToken) UnpackOwnershipTransferredEvent(log *types.Log) (*DollarTokenOwnershipTransferred, error) {
	event := "OwnershipTransferred"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenOwnershipTransferred)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenPaused represents a Paused event raised by the DollarToken contract.
type DollarTokenPaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (DollarTokenPaused) ContractEventName() string {
	return DollarTokenPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address account)
func (dollarToken *DollarToken) UnpackPausedEvent(log *types.Log) (*DollarTokenPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenPaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenTransfer represents a Transfer event raised by the DollarToken contract.
type DollarTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const DollarTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (DollarTokenTransfer) ContractEventName() string {
	return DollarTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (dollarToken *DollarToken) UnpackTransferEvent(log *types.Log) (*DollarTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenTransfer)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnBlacklisted represents a UnBlacklisted event raised by the DollarToken contract.
type DollarTokenUnBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnBlacklistedEventName = "UnBlacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnBlacklisted) ContractEventName() string {
	return DollarTokenUnBlacklistedEventName
}

// UnpackUnBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event UnBlacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackUnBlacklistedEvent(log *types.Log) (*DollarTokenUnBlacklisted, error) {
	event := "UnBlacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnpaused represents a Unpaused event raised by the DollarToken contract.
type DollarTokenUnpaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnpausedEventName = "Unpaused"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnpaused) ContractEventName() string {
	return DollarTokenUnpausedEventName
}

// UnpackUnpausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Unpaused(address account)
func (dollarToken *DollarToken) UnpackUnpausedEvent(log *types.Log) (*DollarTokenUnpaused, error) {
	event := "Unpaused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnpaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (dollarToken *DollarToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["AccountBlacklisted"].ID.Bytes()[:4]) {
		return dollarToken.UnpackAccountBlacklistedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidAuthorizationTime"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidAuthorizationTimeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009UsedAuthorization"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009UsedAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["EnforcedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackEnforcedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ExpectedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackExpectedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableInvalidOwner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableInvalidOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableUnauthorizedAccount"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableUnauthorizedAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return dollarToken.UnpackStringTooLongError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SupplyTooLarge"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSupplyTooLargeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// DollarTokenAccountBlacklisted represents a AccountBlacklisted error raised by the DollarToken contract.
type DollarTokenAccountBlacklisted struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AccountBlacklisted(address account)
func DollarTokenAccountBlacklistedErrorID() common.Hash {
	return common.HexToHash("0x571f7b497ee6f6b62bf6238259f34ef72ad585355587cf9feed80bb4a2b5ce93")
}

// UnpackAccountBlacklistedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AccountBlacklisted(address account)
func (dollarToken *DollarToken) UnpackAccountBlacklistedError(raw []byte) (*DollarTokenAccountBlacklisted, error) {
	out := new(DollarTokenAccountBlacklisted)
	if err := dollarToken.abi.UnpackIntoInterface(out, "AccountBlacklisted", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func DollarTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureError(raw []byte) (*DollarTokenECDSAInvalidSignature, error) {
	out := new(DollarTokenECDSAInvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func DollarTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*DollarTokenECDSAInvalidSignatureLength, error) {
	out := new(DollarTokenECDSAInvalidSignatureLength)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func DollarTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*DollarTokenECDSAInvalidSignatureS, error) {
	out := new(DollarTokenECDSAInvalidSignatureS)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func DollarTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*DollarTokenERC20InsufficientAllowance, error) {
	out := new(DollarTokenERC20InsufficientAllowance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func DollarTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientBalanceError(raw []byte) (*DollarTokenERC20InsufficientBalance, error) {
	out := new(DollarTokenERC20InsufficientBalance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the DollarToken contract.
type DollarTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func DollarTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (dollarToken *DollarToken) UnpackERC20InvalidApproverError(raw []byte) (*DollarTokenERC20InvalidApprover, error) {
	out := new(DollarTokenERC20InvalidApprover)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the DollarToken contract.
type DollarTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func DollarTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (dollarToken *DollarToken) UnpackERC20InvalidReceiverError(raw []byte) (*DollarTokenERC20InvalidReceiver, error) {
	out := new(DollarTokenERC20InvalidReceiver)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func DollarTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (dollarToken *DollarToken) UnpackERC20InvalidSenderError(raw []byte) (*DollarTokenERC20InvalidSender, error) {
	out := new(DollarTokenERC20InvalidSender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func DollarTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (dollarToken *DollarToken) UnpackERC20InvalidSpenderError(raw []byte) (*DollarTokenERC20InvalidSpender, error) {
	out := new(DollarTokenERC20InvalidSpender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the DollarToken contract.
type DollarTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func DollarTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (dollarToken *DollarToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*DollarTokenERC2612ExpiredSignature, error) {
	out := new(DollarTokenERC2612ExpiredSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the DollarToken contract.
type DollarTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func DollarTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (dollarToken *DollarToken) UnpackERC2612InvalidSignerError(raw []byte) (*DollarTokenERC2612InvalidSigner, error) {
	out := new(DollarTokenERC2612InvalidSigner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidAuthorizationTime represents a ERC3009InvalidAuthorizationTime error raised by the DollarToken contract.
type DollarTokenERC3009InvalidAuthorizationTime struct {
	ValidAfter  *big.Int
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func DollarTokenERC3009InvalidAuthorizationTimeErrorID() common.Hash {
	return common.HexToHash("0x4a931c17dee7b777c9cbff49696775decabdf15f0f4299ed982c63de16870b15")
}

// UnpackERC3009InvalidAuthorizationTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func (dollarToken *DollarToken) UnpackERC3009InvalidAuthorizationTimeError(raw []byte) (*DollarTokenERC3009InvalidAuthorizationTime, error) {
	out := new(DollarTokenERC3009InvalidAuthorizationTime)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidAuthorizationTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidSignature represents a ERC3009InvalidSignature error raised by the DollarToken contract.
type DollarTokenERC3009InvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidSignature()
func DollarTokenERC3009InvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0x77c207f4defda98b291ec961b5c4117337ad6395b29d5f627b766bfbb84cc315")
}

// UnpackERC3009InvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidSignature()
func (dollarToken *DollarToken) UnpackERC3009InvalidSignatureError(raw []byte) (*DollarTokenERC3009InvalidSignature, error) {
	out := new(DollarTokenERC3009InvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009UsedAuthorization represents a ERC3009UsedAuthorization error raised by the DollarToken contract.
type DollarTokenERC3009UsedAuthorization struct {
	Authorizer common.Address
	Nonce      [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func DollarTokenERC3009UsedAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x8f7808c1770a7455ad80e90de4a45fff05aec416cd59cd420827199281b8dbcd")
}

// UnpackERC3009UsedAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func (dollarToken *DollarToken) UnpackERC3009UsedAuthorizationError(raw []byte) (*DollarTokenERC3009UsedAuthorization, error) {
	out := new(DollarTokenERC3009UsedAuthorization)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009UsedAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenEnforcedPause represents a EnforcedPause error raised by the DollarToken contract.
type DollarTokenEnforcedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EnforcedPause()
func DollarTokenEnforcedPauseErrorID() common.Hash {
	return common.HexToHash("0xd93c0665d6c96d04a8f174024fc4ddd66c250604aff22bbec808de86dd3637e3")
}

// UnpackEnforcedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EnforcedPause()
func (dollarToken *DollarToken) UnpackEnforcedPauseError(raw []byte) (*DollarTokenEnforcedPause, error) {
	out := new(DollarTokenEnforcedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "EnforcedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenExpectedPause represents a ExpectedPause error raised by the DollarToken contract.
type DollarTokenExpectedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ExpectedPause()
func DollarTokenExpectedPauseErrorID() common.Hash {
	return common.HexToHash("0x8dfc202bcfe9a735b559bee70674422512bc5c30f687046ae8778315fb81da44")
}

// UnpackExpectedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ExpectedPause()
func (dollarToken *DollarToken) UnpackExpectedPauseError(raw []byte) (*DollarTokenExpectedPause, error) {
	out := new(DollarTokenExpectedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ExpectedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the DollarToken contract.
type DollarTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func DollarTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (dollarToken *DollarToken) UnpackInvalidAccountNonceError(raw []byte) (*DollarTokenInvalidAccountNonce, error) {
	out := new(DollarTokenInvalidAccountNonce)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidShortString represents a InvalidShortString error raised by the DollarToken contract.
type DollarTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func DollarTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (dollarToken *DollarToken) UnpackInvalidShortStringError(raw []byte) (*DollarTokenInvalidShortString, error) {
	out := new(DollarTokenInvalidShortString)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableInvalidOwner represents a OwnableInvalidOwner error raised by the DollarToken contract.
type DollarTokenOwnableInvalidOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableInvalidOwner(address owner)
func DollarTokenOwnableInvalidOwnerErrorID() common.Hash {
	return common.HexToHash("0x1e4fbdf7f3ef8bcaa855599e3abf48b232380f183f08f6f813d9ffa5bd585188")
}

// UnpackOwnableInvalidOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableInvalidOwner(address owner)
func (dollarToken *DollarToken) UnpackOwnableInvalidOwnerError(raw []byte) (*DollarTokenOwnableInvalidOwner, error) {
	out := new(DollarTokenOwnableInvalidOwner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableInvalidOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableUnauthorizedAccount represents a OwnableUnauthorizedAccount error raised by the DollarToken contract.
type DollarTokenOwnableUnauthorizedAccount struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func DollarTokenOwnableUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0x118cdaa7a341953d1887a2245fd6665d741c67c8c50581daa59e1d03373fa188")
}

// UnpackOwnableUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func (dollarToken *DollarToken) UnpackOwnableUnauthorizedAccountError(raw []byte) (*DollarTokenOwnableUnauthorizedAccount, error) {
	out := new(DollarTokenOwnableUnauthorizedAccount)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the DollarToken contract.
type DollarTokenSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func DollarTokenSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (dollarToken *DollarToken) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*DollarTokenSafeCastOverflowedUintDowncast, error) {
	out := new(DollarTokenSafeCastOverflowedUintDowncast)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenStringTooLong represents a StringTooLong error raised by the DollarToken contract.
type DollarTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func DollarTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (dollarToken *DollarToken) UnpackStringTooLongError(raw []byte) (*DollarTokenStringTooLong, error) {
	out := new(DollarTokenStringTooLong)
	if err := dollarToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSupplyTooLarge represents a SupplyTooLarge error raised by the DollarToken contract.
type DollarTokenSupplyTooLarge struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SupplyTooLarge()
func DollarTokenSupplyTooLargeErrorID() common.Hash {
	return common.HexToHash("0x20dfe2fde551d2d949d45b6e8f68ebda693db907713615860dd3a15187dd44a9")
}

// UnpackSupplyTooLargeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SupplyTooLarge()
func (dollarToken *DollarToken) UnpackSupplyTooLargeError(raw []byte) (*DollarTokenSupplyTooLarge, error) {
	out := new(DollarTokenSupplyTooLarge)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SupplyTooLarge", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceMetaData contains all meta data concerning the Governance contract.
var GovernanceMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"acceptAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"acceptReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"admin\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"cancel\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cancelAll\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"guardian\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isMonitor\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"nominee\",\"type\":\"address\"}],\"name\":\"nominateAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"proposeReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"readyAt\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"replacementDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"schedule\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newGuardian\",\"type\":\"address\"}],\"name\":\"setGuardian\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"setMonitor\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"newSigners\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"newThreshold\",\"type\":\"uint8\"}],\"name\":\"setSigners\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"signers\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"nominatedAdmin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes4\",\"name\":\"selector\",\"type\":\"bytes4\"},{\"internalType\":\"uint64\",\"name\":\"readyAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"}],\"internalType\":\"structIGovernance.Change[]\",\"name\":\"scheduled\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"readyAt\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"nonce\",\"type\":\"uint32\"}],\"internalType\":\"structIGovernance.Replacement[2]\",\"name\":\"replacements\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIGovernance.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"threshold\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"timelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"callHash\",\"type\":\"bytes32\"}],\"name\":\"useSchedule\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"name\":\"verify\",\"outputs\":[],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"withdrawReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"nominee\",\"type\":\"address\"}],\"name\":\"AdminNominated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"}],\"name\":\"AdminSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Cancelled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Executed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"}],\"name\":\"GuardianSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"MonitorSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"ReplacementProposed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"ReplacementWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Scheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"}],\"name\":\"SignersSet\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"AlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"signers\",\"type\":\"uint256\"}],\"name\":\"BadThreshold\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"EndorsementExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"GuardianHasAnotherRole\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recovered\",\"type\":\"address\"}],\"name\":\"NotASigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdminOrGuardian\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotGuardian\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotNominated\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"NotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"NotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReplacementContested\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ScheduleFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"lapsedAt\",\"type\":\"uint256\"}],\"name\":\"ScheduleLapsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SignersNotAscending\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"}],\"name\":\"TooFewSignatures\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooManyMonitors\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAddress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroTimelock\",\"type\":\"error\"}]",
	ID:  "72debc200627bfff6e6c72efe8c7358741",
	Bin: "0x60c080604052346106d857612810803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611e4590816109ab82396080518181816104630152611795015260a051816107a50152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206127f05f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206127f05f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461122957806318cb2b18146111e4578063200d2ed214610d94578063258ae58214610d5857806326eb0f4a14610c9257806342cde4e814610c6f578063452a932014610c4757806346f0975a14610bc55780634cdb99ea14610a6a578063562aa20114610a305780637beca40814610a015780638a0dac4a146109d3578063967fee29146109ad578063b2fe131e146106cb578063ba90435f146105ce578063bc5a537714610592578063bea2080114610562578063c4d252f5146104f2578063cd5ad4c514610487578063d33219b414610447578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a13636611484565b6020815191012033306118c8565b6101b88461135b565b936101c6604051958661133a565b8452602084019460240190855b8183106104275750505082519360038310801561041e575b8015610411575b6103fa575f5b60035481101561025757600354811015610243575f516020611de55f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103925750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038057508351906001600160401b03821161036c57600160401b821161036c5760035482600355808310610341575b5060035f5260205f205f5b838110610324576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906103199083018c6112ad565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102c0565b60035f52828060205f20019103905f5b82811061035f5750506102b5565b5f82820155600101610351565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103a48389611372565b51166001600160a01b0390911610156103eb5760016001600160a01b036103cb8389611372565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104a0611281565b6104ad6101a13636611484565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061054d575b61053a5761052681611a47565b505f516020611e255f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610519565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105c66020916105bd611297565b604435916114c7565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106c2576105fe6001611386565b906001600160a01b0361061082611386565b541633036106af576001600160401b0361062c61063692611386565b5460a01c16611a05565b546001600160a01b03811615159081610677575b50610668571561065f5761065d336115ed565b005b61065d33611934565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c1662127500810180911161069b574211158261064a565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105fe5f611386565b34610131576040366003190112610131576106e4611281565b6024356001600160401b03811161013157610703903690600401611254565b5f549092906001600160a01b0316330361099a576001600160401b03831161036c57601f19601f8401169160405161073e602085018261133a565b8481526020810136868401116101315761076791868483375f60208883010152519020836119d5565b9361077185611bac565b15610987576040600754116109785781356001600160e01b03198116949060048310610958575b506107a161178e565b93867f000000000000000000000000000000000000000000000000000000000000000015610950575060405163a3b1b31d60e01b81529460208660048160645afa80156109455788965f91610910575b50915b604051916108018361131f565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108ae61178e565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161093d575b8161092c6020938361133a565b8101031261013157879551896107f1565b3d915061091f565b6040513d5f823e3d90fd5b9443916107f4565b6001600160e01b0319600484900360031b81901b90911616945086610798565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761065d6109c9611281565b60243590336118c8565b346101315760203660031901126101315761065d6109ef611281565b6109fc6101a13636611484565b611934565b346101315760203660031901126101315760043560028110156101315780610a2b61065d9261172e565b61187a565b34610131576020366003190112610131576001600160a01b03610a51611281565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610a8f611297565b604435916064356001600160401b03811161013157610ab2903690600401611254565b90610abc8361172e565b84421015610bb257610ad484958495610ad9956114c7565b6113b1565b610ae161178e565b916001610aed83611386565b5460e01c0163ffffffff811161069b5760405191610b0a83611304565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b3c84611386565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610ba061178e565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301915f516020611de55f395f51905f5291905b818110610c2857610c2485610c108187038261133a565b6040519182916020835260208301906112ad565b0390f35b82546001600160a01b0316845260209093019260019283019201610bf9565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610cab611281565b60243580151590818103610131575f546001600160a01b0316330361099a576001546001600160a01b0393841693168314610d455715610d3657610cee82611b41565b505b602060055411610d275760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d3f82611c74565b50610cf0565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610d8b61065d913690600401611254565b906004356113b1565b34610131575f36600319011261013157604051610db0816112e9565b5f81525f60208201525f604082015260608082015260606080820152604090815190610ddc838361133a565b5f5b8381106111bf575060a00152805180816020600754928381520160075f5260205f20925f5b8181106111a6575050610e189250038261133a565b805191610e248361135b565b92610e318251948561133a565b808452610e40601f199161135b565b015f5b8181106111735750505f5b8251811015610ed65780610e6460019285611372565b515f526009602052825f206001600160401b036002855192610e858461131f565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610ec48287611372565b52610ecf8186611372565b5001610e4e565b83828051908082018281106001600160401b0382111761036c5781525f8052600a602052805f20815190610f0982611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f4882611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f5260205f20905f5b81811061115d5750505081610fc491038261133a565b835194610fd0866112e9565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b81811061113b575050505192601f198582030160a0860152602080855192838152019401905f5b8181106110d5575050505160c08401905f915b6002831061108f57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff1682860152879650600190930192919091019060600161107f565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a0909601959092019160010161106c565b82516001600160a01b0316875288975060209687019690920191600101611045565b8254845260209093019260019283019201610fae565b60209083516111818161131f565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e43565b8454835260019485019486945060209093019201610e03565b60209084516111cd81611304565b5f81525f838201525f868201528185015201610dde565b34610131575f366003190112610131575f546001600160a01b031633141580611214575b61053a5761065d61166c565b506001546001600160a01b0316331415611208565b34610131575f366003190112610131576002546001600160a01b031633036106af5761065d336115ed565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106112ca5750505090565b82516001600160a01b03168452602093840193909201916001016112bd565b60c081019081106001600160401b0382111761036c57604052565b606081019081106001600160401b0382111761036c57604052565b60a081019081106001600160401b0382111761036c57604052565b90601f801991011681019081106001600160401b0382111761036c57604052565b6001600160401b03811161036c5760051b60200190565b80518210156102435760209160051b010190565b600281101561139d575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114715760015460a01c60ff166041840481811061145c5750505f905f915b8483106113e2575050505050565b6041830180841161069b5785106101315761140e90611405604185870185611aad565b90939193611ae1565b6001600160a01b0382811691168111156103eb57805f52600460205260ff60405f2054161561144a5750916041810180911161069b57916113d4565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161036c576040516114ac601f8301601f19166020018261133a565b809382825282116101315781815f9384602080950137010152565b91906114d283611386565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561139d57604295604086015260018060a01b03166060850152608084015260a083015260a0825261153a60c08361133a565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115cc60c08261133a565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561165d576001546001600160a01b03168114610380575f80546001600160a01b0319168217905561162761166c565b61162f6117ef565b611637611834565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106117155750506116cc9250038361133a565b5f5b825181101561171057806116ed6116e760019386611372565b51611a47565b506116f88185611372565b515f516020611e255f395f51905f525f80a2016116ce565b509050565b84548352600194850194879450602090930192016116b7565b600281101561139d57801580611779575b6117665760011480611752575b61099a57565b505f546001600160a01b031633141561174c565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561173f565b63ffffffff7f000000000000000000000000000000000000000000000000000000000000000016420180421161069b576001600160401b0381116117d8576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118005f611386565b541615611832576118105f611386565b80546001600160a01b03191690555f5f516020611e055f395f51905f528180a2565b565b61183e6001611386565b546001600160a01b031615611832576118576001611386565b80546001600160a01b031916905560015f516020611e055f395f51905f525f80a2565b6001600160a01b0361188b82611386565b5416156118c55761189b81611386565b80546001600160a01b0319169055600281101561139d575f516020611e055f395f51905f525f80a2565b50565b5f546001600160a01b03928316949392168403611921576118ea9293506119d5565b6118fb6118f682611a47565b611a05565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561165d575f546001600160a01b0316811480156119bf575b80156119aa575b61038057600180546001600160a01b0319168217905561197c6117ef565b611984611834565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f2054151561195e565b50805f52600460205260ff60405f205416611957565b604080516001600160a01b03909216602083019081528282019390935281526119ff60608261133a565b51902090565b804210611a355762127500810180911161069b57804211611a235750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611a5182611d39565b15611a8557815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611ad757611ad09250602081013591604082359201355f1a90611bfc565b9192909190565b50505f9160029190565b600481101561139d5780611af3575050565b60018103611b0a5763f645eedf60e01b5f5260045ffd5b60028103611b25575063fce698f760e01b5f5260045260245ffd5b600314611b2f5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611ba757600554600160401b81101561036c57611b90611b7a8260018594016005556005611a98565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611ba757600754600160401b81101561036c57611be5611b7a8260018594016007556007611a98565b9055600754905f52600860205260405f2055600190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611c69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610945575f516001600160a01b03811615611c5f57905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611d33575f19810181811161069b576005545f1981019190821161069b57818103611cfb575b5050506005548015611ce7575f1901611cc4816005611a98565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611d1d611d0c611b7a936005611a98565b90549060031b1c9283926005611a98565b90555f52600660205260405f20555f8080611caa565b50505f90565b5f818152600860205260409020548015611d33575f19810181811161069b576007545f1981019190821161069b57818103611dac575b5050506007548015611ce7575f1901611d89816007611a98565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611dce611dbd611b7a936007611a98565b90549060031b1c9283926007611a98565b90555f52600860205260405f20555f8080611d6f56fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfbbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb707b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
}

// Governance is an auto generated Go binding around an Ethereum contract.
type Governance struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Governance) GetABI() abi.ABI {
	return c.abi
}

// NewGovernance creates a new instance of Governance.
func NewGovernance() *Governance {
	parsed, err := GovernanceMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Governance{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Governance) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((address,address,address[],address[],uint8,uint32) roles) returns()
func (governance *Governance) PackConstructor(roles Roles) []byte {
	enc, err := governance.abi.Pack("", roles)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAcceptAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e18b681.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function acceptAdmin() returns()
func (governance *Governance) PackAcceptAdmin() []byte {
	enc, err := governance.abi.Pack("acceptAdmin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAcceptAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e18b681.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function acceptAdmin() returns()
func (governance *Governance) TryPackAcceptAdmin() ([]byte, error) {
	return governance.abi.Pack("acceptAdmin")
}

// PackAcceptReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba90435f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function acceptReplacement(uint8 role) returns()
func (governance *Governance) PackAcceptReplacement(role uint8) []byte {
	enc, err := governance.abi.Pack("acceptReplacement", role)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAcceptReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba90435f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function acceptReplacement(uint8 role) returns()
func (governance *Governance) TryPackAcceptReplacement(role uint8) ([]byte, error) {
	return governance.abi.Pack("acceptReplacement", role)
}

// PackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) PackAdmin() []byte {
	enc, err := governance.abi.Pack("admin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) TryPackAdmin() ([]byte, error) {
	return governance.abi.Pack("admin")
}

// UnpackAdmin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf851a440.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) UnpackAdmin(data []byte) (common.Address, error) {
	out, err := governance.abi.Unpack("admin", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancel(bytes32 id) returns()
func (governance *Governance) PackCancel(id [32]byte) []byte {
	enc, err := governance.abi.Pack("cancel", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancel(bytes32 id) returns()
func (governance *Governance) TryPackCancel(id [32]byte) ([]byte, error) {
	return governance.abi.Pack("cancel", id)
}

// PackCancelAll is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18cb2b18.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelAll() returns()
func (governance *Governance) PackCancelAll() []byte {
	enc, err := governance.abi.Pack("cancelAll")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelAll is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18cb2b18.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelAll() returns()
func (governance *Governance) TryPackCancelAll() ([]byte, error) {
	return governance.abi.Pack("cancelAll")
}

// PackGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x452a9320.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) PackGuardian() []byte {
	enc, err := governance.abi.Pack("guardian")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x452a9320.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) TryPackGuardian() ([]byte, error) {
	return governance.abi.Pack("guardian")
}

// UnpackGuardian is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x452a9320.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) UnpackGuardian(data []byte) (common.Address, error) {
	out, err := governance.abi.Unpack("guardian", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) PackIsMonitor(account common.Address) []byte {
	enc, err := governance.abi.Pack("isMonitor", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) TryPackIsMonitor(account common.Address) ([]byte, error) {
	return governance.abi.Pack("isMonitor", account)
}

// UnpackIsMonitor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x562aa201.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) UnpackIsMonitor(data []byte) (bool, error) {
	out, err := governance.abi.Unpack("isMonitor", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackNominateAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcd5ad4c5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nominateAdmin(address nominee) returns()
func (governance *Governance) PackNominateAdmin(nominee common.Address) []byte {
	enc, err := governance.abi.Pack("nominateAdmin", nominee)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNominateAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcd5ad4c5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nominateAdmin(address nominee) returns()
func (governance *Governance) TryPackNominateAdmin(nominee common.Address) ([]byte, error) {
	return governance.abi.Pack("nominateAdmin", nominee)
}

// PackProposeReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdb99ea.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function proposeReplacement(uint8 role, address account, uint256 validBefore, bytes endorsements) returns()
func (governance *Governance) PackProposeReplacement(role uint8, account common.Address, validBefore *big.Int, endorsements []byte) []byte {
	enc, err := governance.abi.Pack("proposeReplacement", role, account, validBefore, endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackProposeReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdb99ea.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function proposeReplacement(uint8 role, address account, uint256 validBefore, bytes endorsements) returns()
func (governance *Governance) TryPackProposeReplacement(role uint8, account common.Address, validBefore *big.Int, endorsements []byte) ([]byte, error) {
	return governance.abi.Pack("proposeReplacement", role, account, validBefore, endorsements)
}

// PackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) PackReadyAt(id [32]byte) []byte {
	enc, err := governance.abi.Pack("readyAt", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) TryPackReadyAt(id [32]byte) ([]byte, error) {
	return governance.abi.Pack("readyAt", id)
}

// UnpackReadyAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbea20801.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) UnpackReadyAt(data []byte) (*big.Int, error) {
	out, err := governance.abi.Unpack("readyAt", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackReplacementDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbc5a5377.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) PackReplacementDigest(role uint8, account common.Address, validBefore *big.Int) []byte {
	enc, err := governance.abi.Pack("replacementDigest", role, account, validBefore)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplacementDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbc5a5377.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) TryPackReplacementDigest(role uint8, account common.Address, validBefore *big.Int) ([]byte, error) {
	return governance.abi.Pack("replacementDigest", role, account, validBefore)
}

// UnpackReplacementDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbc5a5377.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) UnpackReplacementDigest(data []byte) ([32]byte, error) {
	out, err := governance.abi.Unpack("replacementDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb2fe131e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) PackSchedule(target common.Address, call []byte) []byte {
	enc, err := governance.abi.Pack("schedule", target, call)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb2fe131e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) TryPackSchedule(target common.Address, call []byte) ([]byte, error) {
	return governance.abi.Pack("schedule", target, call)
}

// UnpackSchedule is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb2fe131e.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) UnpackSchedule(data []byte) ([32]byte, error) {
	out, err := governance.abi.Unpack("schedule", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a0dac4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setGuardian(address newGuardian) returns()
func (governance *Governance) PackSetGuardian(newGuardian common.Address) []byte {
	enc, err := governance.abi.Pack("setGuardian", newGuardian)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a0dac4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setGuardian(address newGuardian) returns()
func (governance *Governance) TryPackSetGuardian(newGuardian common.Address) ([]byte, error) {
	return governance.abi.Pack("setGuardian", newGuardian)
}

// PackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (governance *Governance) PackSetMonitor(monitor common.Address, allowed bool) []byte {
	enc, err := governance.abi.Pack("setMonitor", monitor, allowed)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (governance *Governance) TryPackSetMonitor(monitor common.Address, allowed bool) ([]byte, error) {
	return governance.abi.Pack("setMonitor", monitor, allowed)
}

// PackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (governance *Governance) PackSetSigners(newSigners []common.Address, newThreshold uint8) []byte {
	enc, err := governance.abi.Pack("setSigners", newSigners, newThreshold)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (governance *Governance) TryPackSetSigners(newSigners []common.Address, newThreshold uint8) ([]byte, error) {
	return governance.abi.Pack("setSigners", newSigners, newThreshold)
}

// PackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) PackSigners() []byte {
	enc, err := governance.abi.Pack("signers")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) TryPackSigners() ([]byte, error) {
	return governance.abi.Pack("signers")
}

// UnpackSigners is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x46f0975a.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) UnpackSigners(data []byte) ([]common.Address, error) {
	out, err := governance.abi.Unpack("signers", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) PackStatus() []byte {
	enc, err := governance.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) TryPackStatus() ([]byte, error) {
	return governance.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) UnpackStatus(data []byte) (IGovernanceStatus, error) {
	out, err := governance.abi.Unpack("status", data)
	if err != nil {
		return *new(IGovernanceStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IGovernanceStatus)).(*IGovernanceStatus)
	return out0, nil
}

// PackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) PackThreshold() []byte {
	enc, err := governance.abi.Pack("threshold")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) TryPackThreshold() ([]byte, error) {
	return governance.abi.Pack("threshold")
}

// UnpackThreshold is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x42cde4e8.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) UnpackThreshold(data []byte) (uint8, error) {
	out, err := governance.abi.Unpack("threshold", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) PackTimelock() []byte {
	enc, err := governance.abi.Pack("timelock")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) TryPackTimelock() ([]byte, error) {
	return governance.abi.Pack("timelock")
}

// UnpackTimelock is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd33219b4.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) UnpackTimelock(data []byte) (uint32, error) {
	out, err := governance.abi.Unpack("timelock", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackUseSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x967fee29.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function useSchedule(address caller, bytes32 callHash) returns()
func (governance *Governance) PackUseSchedule(caller common.Address, callHash [32]byte) []byte {
	enc, err := governance.abi.Pack("useSchedule", caller, callHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUseSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x967fee29.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function useSchedule(address caller, bytes32 callHash) returns()
func (governance *Governance) TryPackUseSchedule(caller common.Address, callHash [32]byte) ([]byte, error) {
	return governance.abi.Pack("useSchedule", caller, callHash)
}

// PackVerify is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x258ae582.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function verify(bytes32 digest, bytes signatures) view returns()
func (governance *Governance) PackVerify(digest [32]byte, signatures []byte) []byte {
	enc, err := governance.abi.Pack("verify", digest, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVerify is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x258ae582.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function verify(bytes32 digest, bytes signatures) view returns()
func (governance *Governance) TryPackVerify(digest [32]byte, signatures []byte) ([]byte, error) {
	return governance.abi.Pack("verify", digest, signatures)
}

// PackWithdrawReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7beca408.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function withdrawReplacement(uint8 role) returns()
func (governance *Governance) PackWithdrawReplacement(role uint8) []byte {
	enc, err := governance.abi.Pack("withdrawReplacement", role)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWithdrawReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7beca408.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function withdrawReplacement(uint8 role) returns()
func (governance *Governance) TryPackWithdrawReplacement(role uint8) ([]byte, error) {
	return governance.abi.Pack("withdrawReplacement", role)
}

// GovernanceAdminNominated represents a AdminNominated event raised by the Governance contract.
type GovernanceAdminNominated struct {
	Nominee common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceAdminNominatedEventName = "AdminNominated"

// ContractEventName returns the user-defined event name.
func (GovernanceAdminNominated) ContractEventName() string {
	return GovernanceAdminNominatedEventName
}

// UnpackAdminNominatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminNominated(address indexed nominee)
func (governance *Governance) UnpackAdminNominatedEvent(log *types.Log) (*GovernanceAdminNominated, error) {
	event := "AdminNominated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceAdminNominated)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceAdminSet represents a AdminSet event raised by the Governance contract.
type GovernanceAdminSet struct {
	Admin common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const GovernanceAdminSetEventName = "AdminSet"

// ContractEventName returns the user-defined event name.
func (GovernanceAdminSet) ContractEventName() string {
	return GovernanceAdminSetEventName
}

// UnpackAdminSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminSet(address indexed admin)
func (governance *Governance) UnpackAdminSetEvent(log *types.Log) (*GovernanceAdminSet, error) {
	event := "AdminSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceAdminSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceCancelled represents a Cancelled event raised by the Governance contract.
type GovernanceCancelled struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const GovernanceCancelledEventName = "Cancelled"

// ContractEventName returns the user-defined event name.
func (GovernanceCancelled) ContractEventName() string {
	return GovernanceCancelledEventName
}

// UnpackCancelledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Cancelled(bytes32 indexed id)
func (governance *Governance) UnpackCancelledEvent(log *types.Log) (*GovernanceCancelled, error) {
	event := "Cancelled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceCancelled)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceExecuted represents a Executed event raised by the Governance contract.
type GovernanceExecuted struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const GovernanceExecutedEventName = "Executed"

// ContractEventName returns the user-defined event name.
func (GovernanceExecuted) ContractEventName() string {
	return GovernanceExecutedEventName
}

// UnpackExecutedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Executed(bytes32 indexed id)
func (governance *Governance) UnpackExecutedEvent(log *types.Log) (*GovernanceExecuted, error) {
	event := "Executed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceExecuted)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceGuardianSet represents a GuardianSet event raised by the Governance contract.
type GovernanceGuardianSet struct {
	Guardian common.Address
	Raw      *types.Log // Blockchain specific contextual infos
}

const GovernanceGuardianSetEventName = "GuardianSet"

// ContractEventName returns the user-defined event name.
func (GovernanceGuardianSet) ContractEventName() string {
	return GovernanceGuardianSetEventName
}

// UnpackGuardianSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event GuardianSet(address indexed guardian)
func (governance *Governance) UnpackGuardianSetEvent(log *types.Log) (*GovernanceGuardianSet, error) {
	event := "GuardianSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceGuardianSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceMonitorSet represents a MonitorSet event raised by the Governance contract.
type GovernanceMonitorSet struct {
	Monitor common.Address
	Allowed bool
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceMonitorSetEventName = "MonitorSet"

// ContractEventName returns the user-defined event name.
func (GovernanceMonitorSet) ContractEventName() string {
	return GovernanceMonitorSetEventName
}

// UnpackMonitorSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MonitorSet(address indexed monitor, bool allowed)
func (governance *Governance) UnpackMonitorSetEvent(log *types.Log) (*GovernanceMonitorSet, error) {
	event := "MonitorSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceMonitorSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceReplacementProposed represents a ReplacementProposed event raised by the Governance contract.
type GovernanceReplacementProposed struct {
	Role    uint8
	Account common.Address
	ReadyAt *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceReplacementProposedEventName = "ReplacementProposed"

// ContractEventName returns the user-defined event name.
func (GovernanceReplacementProposed) ContractEventName() string {
	return GovernanceReplacementProposedEventName
}

// UnpackReplacementProposedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ReplacementProposed(uint8 indexed role, address indexed account, uint256 readyAt)
func (governance *Governance) UnpackReplacementProposedEvent(log *types.Log) (*GovernanceReplacementProposed, error) {
	event := "ReplacementProposed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceReplacementProposed)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceReplacementWithdrawn represents a ReplacementWithdrawn event raised by the Governance contract.
type GovernanceReplacementWithdrawn struct {
	Role uint8
	Raw  *types.Log // Blockchain specific contextual infos
}

const GovernanceReplacementWithdrawnEventName = "ReplacementWithdrawn"

// ContractEventName returns the user-defined event name.
func (GovernanceReplacementWithdrawn) ContractEventName() string {
	return GovernanceReplacementWithdrawnEventName
}

// UnpackReplacementWithdrawnEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ReplacementWithdrawn(uint8 indexed role)
func (governance *Governance) UnpackReplacementWithdrawnEvent(log *types.Log) (*GovernanceReplacementWithdrawn, error) {
	event := "ReplacementWithdrawn"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceReplacementWithdrawn)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceScheduled represents a Scheduled event raised by the Governance contract.
type GovernanceScheduled struct {
	Id      [32]byte
	Target  common.Address
	ReadyAt *big.Int
	Call    []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceScheduledEventName = "Scheduled"

// ContractEventName returns the user-defined event name.
func (GovernanceScheduled) ContractEventName() string {
	return GovernanceScheduledEventName
}

// UnpackScheduledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Scheduled(bytes32 indexed id, address indexed target, uint256 readyAt, bytes call)
func (governance *Governance) UnpackScheduledEvent(log *types.Log) (*GovernanceScheduled, error) {
	event := "Scheduled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceScheduled)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceSignersSet represents a SignersSet event raised by the Governance contract.
type GovernanceSignersSet struct {
	Signers   []common.Address
	Threshold uint8
	Raw       *types.Log // Blockchain specific contextual infos
}

const GovernanceSignersSetEventName = "SignersSet"

// ContractEventName returns the user-defined event name.
func (GovernanceSignersSet) ContractEventName() string {
	return GovernanceSignersSetEventName
}

// UnpackSignersSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event SignersSet(address[] signers, uint8 threshold)
func (governance *Governance) UnpackSignersSetEvent(log *types.Log) (*GovernanceSignersSet, error) {
	event := "SignersSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceSignersSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (governance *Governance) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], governance.abi.Errors["AlreadyScheduled"].ID.Bytes()[:4]) {
		return governance.UnpackAlreadyScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["BadThreshold"].ID.Bytes()[:4]) {
		return governance.UnpackBadThresholdError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["EndorsementExpired"].ID.Bytes()[:4]) {
		return governance.UnpackEndorsementExpiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["GuardianHasAnotherRole"].ID.Bytes()[:4]) {
		return governance.UnpackGuardianHasAnotherRoleError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["MalformedSignatures"].ID.Bytes()[:4]) {
		return governance.UnpackMalformedSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotASigner"].ID.Bytes()[:4]) {
		return governance.UnpackNotASignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return governance.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotAdminOrGuardian"].ID.Bytes()[:4]) {
		return governance.UnpackNotAdminOrGuardianError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotGuardian"].ID.Bytes()[:4]) {
		return governance.UnpackNotGuardianError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotNominated"].ID.Bytes()[:4]) {
		return governance.UnpackNotNominatedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotReady"].ID.Bytes()[:4]) {
		return governance.UnpackNotReadyError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotScheduled"].ID.Bytes()[:4]) {
		return governance.UnpackNotScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ReplacementContested"].ID.Bytes()[:4]) {
		return governance.UnpackReplacementContestedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return governance.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ScheduleFull"].ID.Bytes()[:4]) {
		return governance.UnpackScheduleFullError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ScheduleLapsed"].ID.Bytes()[:4]) {
		return governance.UnpackScheduleLapsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["SignersNotAscending"].ID.Bytes()[:4]) {
		return governance.UnpackSignersNotAscendingError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["TooFewSignatures"].ID.Bytes()[:4]) {
		return governance.UnpackTooFewSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["TooManyMonitors"].ID.Bytes()[:4]) {
		return governance.UnpackTooManyMonitorsError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ZeroAddress"].ID.Bytes()[:4]) {
		return governance.UnpackZeroAddressError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ZeroTimelock"].ID.Bytes()[:4]) {
		return governance.UnpackZeroTimelockError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// GovernanceAlreadyScheduled represents a AlreadyScheduled error raised by the Governance contract.
type GovernanceAlreadyScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyScheduled(bytes32 id)
func GovernanceAlreadyScheduledErrorID() common.Hash {
	return common.HexToHash("0xd7d1550420a155a243af465817c269bc7b4ee01c0e3c611cc65db4e5f821c48e")
}

// UnpackAlreadyScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyScheduled(bytes32 id)
func (governance *Governance) UnpackAlreadyScheduledError(raw []byte) (*GovernanceAlreadyScheduled, error) {
	out := new(GovernanceAlreadyScheduled)
	if err := governance.abi.UnpackIntoInterface(out, "AlreadyScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceBadThreshold represents a BadThreshold error raised by the Governance contract.
type GovernanceBadThreshold struct {
	Threshold *big.Int
	Signers   *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func GovernanceBadThresholdErrorID() common.Hash {
	return common.HexToHash("0xb8f1f4dfbff2a4f608cc635a071f50b3cc3109a9eba0d5550608469ccde08e87")
}

// UnpackBadThresholdError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func (governance *Governance) UnpackBadThresholdError(raw []byte) (*GovernanceBadThreshold, error) {
	out := new(GovernanceBadThreshold)
	if err := governance.abi.UnpackIntoInterface(out, "BadThreshold", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the Governance contract.
type GovernanceECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func GovernanceECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (governance *Governance) UnpackECDSAInvalidSignatureError(raw []byte) (*GovernanceECDSAInvalidSignature, error) {
	out := new(GovernanceECDSAInvalidSignature)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the Governance contract.
type GovernanceECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func GovernanceECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (governance *Governance) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*GovernanceECDSAInvalidSignatureLength, error) {
	out := new(GovernanceECDSAInvalidSignatureLength)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the Governance contract.
type GovernanceECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func GovernanceECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (governance *Governance) UnpackECDSAInvalidSignatureSError(raw []byte) (*GovernanceECDSAInvalidSignatureS, error) {
	out := new(GovernanceECDSAInvalidSignatureS)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceEndorsementExpired represents a EndorsementExpired error raised by the Governance contract.
type GovernanceEndorsementExpired struct {
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EndorsementExpired(uint256 validBefore)
func GovernanceEndorsementExpiredErrorID() common.Hash {
	return common.HexToHash("0xec6e70f973097da2f2602632a7dc8badc7b7ace55889887374a13771fb4c0702")
}

// UnpackEndorsementExpiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EndorsementExpired(uint256 validBefore)
func (governance *Governance) UnpackEndorsementExpiredError(raw []byte) (*GovernanceEndorsementExpired, error) {
	out := new(GovernanceEndorsementExpired)
	if err := governance.abi.UnpackIntoInterface(out, "EndorsementExpired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceGuardianHasAnotherRole represents a GuardianHasAnotherRole error raised by the Governance contract.
type GovernanceGuardianHasAnotherRole struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error GuardianHasAnotherRole(address account)
func GovernanceGuardianHasAnotherRoleErrorID() common.Hash {
	return common.HexToHash("0x5f27a82d25a87b7a9a8fe48ddbfab6a87839794783c96b894225c3d52d492697")
}

// UnpackGuardianHasAnotherRoleError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error GuardianHasAnotherRole(address account)
func (governance *Governance) UnpackGuardianHasAnotherRoleError(raw []byte) (*GovernanceGuardianHasAnotherRole, error) {
	out := new(GovernanceGuardianHasAnotherRole)
	if err := governance.abi.UnpackIntoInterface(out, "GuardianHasAnotherRole", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceMalformedSignatures represents a MalformedSignatures error raised by the Governance contract.
type GovernanceMalformedSignatures struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedSignatures(uint256 length)
func GovernanceMalformedSignaturesErrorID() common.Hash {
	return common.HexToHash("0x2208c6294dd86c318abc5df0632aed3e704d538d181fa8e0c4f290acb2ea872d")
}

// UnpackMalformedSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedSignatures(uint256 length)
func (governance *Governance) UnpackMalformedSignaturesError(raw []byte) (*GovernanceMalformedSignatures, error) {
	out := new(GovernanceMalformedSignatures)
	if err := governance.abi.UnpackIntoInterface(out, "MalformedSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotASigner represents a NotASigner error raised by the Governance contract.
type GovernanceNotASigner struct {
	Recovered common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASigner(address recovered)
func GovernanceNotASignerErrorID() common.Hash {
	return common.HexToHash("0xa0296092d31483952e1e1b5b5d99b5b142144d707496ac7219fdeb36b1c058f5")
}

// UnpackNotASignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASigner(address recovered)
func (governance *Governance) UnpackNotASignerError(raw []byte) (*GovernanceNotASigner, error) {
	out := new(GovernanceNotASigner)
	if err := governance.abi.UnpackIntoInterface(out, "NotASigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotAdmin represents a NotAdmin error raised by the Governance contract.
type GovernanceNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func GovernanceNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (governance *Governance) UnpackNotAdminError(raw []byte) (*GovernanceNotAdmin, error) {
	out := new(GovernanceNotAdmin)
	if err := governance.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotAdminOrGuardian represents a NotAdminOrGuardian error raised by the Governance contract.
type GovernanceNotAdminOrGuardian struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdminOrGuardian(address caller)
func GovernanceNotAdminOrGuardianErrorID() common.Hash {
	return common.HexToHash("0xdac1c16e4b4642251357086b4c16f2a74529107daa50ff25f40d4757cd7147d8")
}

// UnpackNotAdminOrGuardianError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdminOrGuardian(address caller)
func (governance *Governance) UnpackNotAdminOrGuardianError(raw []byte) (*GovernanceNotAdminOrGuardian, error) {
	out := new(GovernanceNotAdminOrGuardian)
	if err := governance.abi.UnpackIntoInterface(out, "NotAdminOrGuardian", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotGuardian represents a NotGuardian error raised by the Governance contract.
type GovernanceNotGuardian struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotGuardian(address caller)
func GovernanceNotGuardianErrorID() common.Hash {
	return common.HexToHash("0xa252c151cd1ee155ad6a596fd962f839a8b963fd05f5e863eca095de2e0b08a4")
}

// UnpackNotGuardianError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotGuardian(address caller)
func (governance *Governance) UnpackNotGuardianError(raw []byte) (*GovernanceNotGuardian, error) {
	out := new(GovernanceNotGuardian)
	if err := governance.abi.UnpackIntoInterface(out, "NotGuardian", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotNominated represents a NotNominated error raised by the Governance contract.
type GovernanceNotNominated struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotNominated(address caller)
func GovernanceNotNominatedErrorID() common.Hash {
	return common.HexToHash("0xa0e5a0d775173b0a6cf75b1b341f2549ed8233144aa3d5d4d2a613bafcdd8b1b")
}

// UnpackNotNominatedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotNominated(address caller)
func (governance *Governance) UnpackNotNominatedError(raw []byte) (*GovernanceNotNominated, error) {
	out := new(GovernanceNotNominated)
	if err := governance.abi.UnpackIntoInterface(out, "NotNominated", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotReady represents a NotReady error raised by the Governance contract.
type GovernanceNotReady struct {
	ReadyAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotReady(uint256 readyAt)
func GovernanceNotReadyErrorID() common.Hash {
	return common.HexToHash("0x5a99752647584ead558edddd1f1addfad4f0de89e1c388850fa33af4e893b9cc")
}

// UnpackNotReadyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotReady(uint256 readyAt)
func (governance *Governance) UnpackNotReadyError(raw []byte) (*GovernanceNotReady, error) {
	out := new(GovernanceNotReady)
	if err := governance.abi.UnpackIntoInterface(out, "NotReady", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotScheduled represents a NotScheduled error raised by the Governance contract.
type GovernanceNotScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotScheduled(bytes32 id)
func GovernanceNotScheduledErrorID() common.Hash {
	return common.HexToHash("0xa24e530a45ad482ead18863ba352c1e5f64205628c79ff9671a42e9031ef0b5d")
}

// UnpackNotScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotScheduled(bytes32 id)
func (governance *Governance) UnpackNotScheduledError(raw []byte) (*GovernanceNotScheduled, error) {
	out := new(GovernanceNotScheduled)
	if err := governance.abi.UnpackIntoInterface(out, "NotScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceReplacementContested represents a ReplacementContested error raised by the Governance contract.
type GovernanceReplacementContested struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReplacementContested()
func GovernanceReplacementContestedErrorID() common.Hash {
	return common.HexToHash("0x9077692a9b9c5eb68f6bc928b2cb9029d720438b68200f78072c9b0483992db7")
}

// UnpackReplacementContestedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReplacementContested()
func (governance *Governance) UnpackReplacementContestedError(raw []byte) (*GovernanceReplacementContested, error) {
	out := new(GovernanceReplacementContested)
	if err := governance.abi.UnpackIntoInterface(out, "ReplacementContested", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Governance contract.
type GovernanceSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func GovernanceSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (governance *Governance) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*GovernanceSafeCastOverflowedUintDowncast, error) {
	out := new(GovernanceSafeCastOverflowedUintDowncast)
	if err := governance.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceScheduleFull represents a ScheduleFull error raised by the Governance contract.
type GovernanceScheduleFull struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleFull()
func GovernanceScheduleFullErrorID() common.Hash {
	return common.HexToHash("0x743fa1b9968a2b48ae9c6e5b4b3929c9b4a1eb54b3a10a7411604042347e2012")
}

// UnpackScheduleFullError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleFull()
func (governance *Governance) UnpackScheduleFullError(raw []byte) (*GovernanceScheduleFull, error) {
	out := new(GovernanceScheduleFull)
	if err := governance.abi.UnpackIntoInterface(out, "ScheduleFull", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceScheduleLapsed represents a ScheduleLapsed error raised by the Governance contract.
type GovernanceScheduleLapsed struct {
	LapsedAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func GovernanceScheduleLapsedErrorID() common.Hash {
	return common.HexToHash("0x370c8062bd2699fe9d10d032919c7a5ac1fa4fc3af82c0700d98e905b2ec3094")
}

// UnpackScheduleLapsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func (governance *Governance) UnpackScheduleLapsedError(raw []byte) (*GovernanceScheduleLapsed, error) {
	out := new(GovernanceScheduleLapsed)
	if err := governance.abi.UnpackIntoInterface(out, "ScheduleLapsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceSignersNotAscending represents a SignersNotAscending error raised by the Governance contract.
type GovernanceSignersNotAscending struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SignersNotAscending()
func GovernanceSignersNotAscendingErrorID() common.Hash {
	return common.HexToHash("0xaf390151c73b5ec7a799f9d6a3bc3ef13638ed328f158bb2acb6fae7d7a3e65f")
}

// UnpackSignersNotAscendingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SignersNotAscending()
func (governance *Governance) UnpackSignersNotAscendingError(raw []byte) (*GovernanceSignersNotAscending, error) {
	out := new(GovernanceSignersNotAscending)
	if err := governance.abi.UnpackIntoInterface(out, "SignersNotAscending", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceTooFewSignatures represents a TooFewSignatures error raised by the Governance contract.
type GovernanceTooFewSignatures struct {
	Given     *big.Int
	Threshold *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func GovernanceTooFewSignaturesErrorID() common.Hash {
	return common.HexToHash("0x59b8466f13c4d54554d5f64f08f5b02563132f906fa1ae1e30fbc1e6780e4f08")
}

// UnpackTooFewSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func (governance *Governance) UnpackTooFewSignaturesError(raw []byte) (*GovernanceTooFewSignatures, error) {
	out := new(GovernanceTooFewSignatures)
	if err := governance.abi.UnpackIntoInterface(out, "TooFewSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceTooManyMonitors represents a TooManyMonitors error raised by the Governance contract.
type GovernanceTooManyMonitors struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooManyMonitors()
func GovernanceTooManyMonitorsErrorID() common.Hash {
	return common.HexToHash("0xda34139ce1da326355a3949811ecb86dc81aecbe1f02edae02a23cc747534bb9")
}

// UnpackTooManyMonitorsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooManyMonitors()
func (governance *Governance) UnpackTooManyMonitorsError(raw []byte) (*GovernanceTooManyMonitors, error) {
	out := new(GovernanceTooManyMonitors)
	if err := governance.abi.UnpackIntoInterface(out, "TooManyMonitors", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceZeroAddress represents a ZeroAddress error raised by the Governance contract.
type GovernanceZeroAddress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAddress()
func GovernanceZeroAddressErrorID() common.Hash {
	return common.HexToHash("0xd92e233df2717d4a40030e20904abd27b68fcbeede117eaaccbbdac9618c8c73")
}

// UnpackZeroAddressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAddress()
func (governance *Governance) UnpackZeroAddressError(raw []byte) (*GovernanceZeroAddress, error) {
	out := new(GovernanceZeroAddress)
	if err := governance.abi.UnpackIntoInterface(out, "ZeroAddress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceZeroTimelock represents a ZeroTimelock error raised by the Governance contract.
type GovernanceZeroTimelock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroTimelock()
func GovernanceZeroTimelockErrorID() common.Hash {
	return common.HexToHash("0xa181d65281ce59e5d5aa9cb4661b2ab7ed36c216d6193024c090b7ca009837aa")
}

// UnpackZeroTimelockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroTimelock()
func (governance *Governance) UnpackZeroTimelockError(raw []byte) (*GovernanceZeroTimelock, error) {
	out := new(GovernanceZeroTimelock)
	if err := governance.abi.UnpackIntoInterface(out, "ZeroTimelock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMetaData contains all meta data concerning the Minter contract.
var MinterMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"burn\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"burnMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"refused\",\"type\":\"bool\"}],\"name\":\"RefusalSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"enumIMinter.SkipReason\",\"name\":\"reason\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"refund\",\"type\":\"uint64\"}],\"name\":\"Skipped\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"expected\",\"type\":\"uint256\"}],\"name\":\"WrongChain\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "19cc30336a2eb0fd9112da997e65246692",
	Bin: "0x61024060405234610d765761adb2803803809161001e82610240610f10565b6102403960608112610d765761024051906001600160401b038211610d7657818103916102c08312610d76576040519161018083016001600160401b03811184821017610cfc57604052610240820151835261007d6102608301610f33565b602084015261008f6102808301610f33565b60408401526100a16102a08301610f33565b606084015261024081016102df83011215610d76576060936040516100c68682610f10565b6103208401908061024085018311610d76576102c08601905b838210610edd5750506080860152610240830161033f85011215610d765760405161010a8782610f10565b610380850191819061024086018411610d7657905b838210610ec557505060a0860152516003811015610d765760c08501526101496103a08401610f5a565b60e08501526103c08301518015158103610d76576101008501528461019f19820112610d765760a09060405161017e81610ef5565b61018b6103e08601610f6b565b815261019a6104008601610f6b565b60208201526101ac6104208601610f5a565b60408201526101208601526101ff190112610d76576040516101cd81610ef5565b6101da6104408401610f47565b8152610240820161047f84011215610d76576040516101f98682610f10565b8061024084016104c0860111610d76576104608501905b6104c086018210610ead575050602082015261022f6104c08401610f33565b60408201526101408401526104e0820151916001600160401b038311610d765760c0818401830312610d76576040519260c084016001600160401b03811185821017610cfc5760405261028781836102400101610f33565b845261029861026083830101610f33565b602085015261028082820101516001600160401b038111610d76576102ca908461024001908385610240010101610f7f565b6040850152818101860161024001516001600160401b038111610d76576102fe908461024001908385610240010101610f7f565b848701526102c082820101519060ff82168203610d765761032c9260a0926080870152610240010101610f5a565b60a08301526101608301918252610260516001600160401b038111610d765761035e9082610240019061024001610fee565b610280519091906001600160401b038111610d765761038591610240019061024001610fee565b60608401516001600160a01b031680610e4257506040519161141891828401906001600160401b03821185831017610cfc576103d36103e19386956166ef8739604084526040840190611043565b916020818403910152611043565b03905ff08015610cf1576001600160a01b0316905b60643b151560c05265ffffffffffff6080840151511665ffffffffffff6020608086015101511665ffffffffffff60406080870151015116806101205281610100528260e0528215928315610e37575b508215610e2c575b5050610e1d5760608301516001600160a01b031660a0819052801591908215610dac57505160405190612810908183016001600160401b03811184821017610cfc5783926185a284396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06104f56104e08c8560408901519188015260e0870190611067565b868d0151868203601f19016080880152611067565b9460ff6080820151168286015201511691015203905ff08015610cf1576001600160a01b03165b60805215610da65760015b6004811015610cdd5761ff006001549160081b169061ff00191617600155815146148015610d91575b610d825760a0516001600160a01b031680610d105750604051610a9b8082016001600160401b03811183821017610cfc578291617b07833903905ff08015610cf1576001600160a01b03165b6101405261016081905281516101805260208201516001600160a01b038082166101a05260408401519081166101c05260c0840151909291906003811015610cdd576101e052600192838060ff81818181818130161b99161b96161b93161b928160ff60a051161b9417171717176102005261014082015165ffffffffffff81511680158015610cc9575b610ca357506040810180516001600160a01b031615610c9457815183546020938401805180518187015160409283015161ffff909516601087901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b0319169290921786558351600280546001600160a01b0319166001600160a01b0392909216919091179055905165ffffffffffff90921682525190925f90859085015b60038310610c7457505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a160a08201519263ffffffff845116158015610c5a575b8015610c3d575b8015610c27575b610c18575f84815b8460038210610be3575050506003556040515f815b60038210610bc9575050907fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a160a08201515f905f5b8360038210610b94575050506004555f5b600360ff821610610b5b5750610100820151151561022052610120820151805160208201516001600160401b0390811691168181189082110218600a81048103818111610b475765ffffffffffff610120511611610b3557506040015163ffffffff1615610b265761012082015160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b03191617171760135560e082015163ffffffff8116908115610b1757600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610ac95760405161560090816110ef82396080518181816106720152818161154301528181611bcd0152818161285c01528181613ae401528181613f67015261409f015260a051818181610bd00152818161320a01526150a5015260c051818181611121015281816118c301528181611a69015281816123a701528181612b810152818161314201528181613ba0015261521c015260e051818181611c5401528181614009015281816144790152614ff1015261010051818181611c7f01528181614034015281816144ad015261501d015261012051818181610f8801528181610fc101528181611cad015281816140580152818161427301528181614f7b0152614fad01526101405181818161032601528181610728015281816114b50152818161166b01528181611d9a015261266d0152610160518181816102a90152818161048b015281816105800152818161078901528181610b0801528181610cc701528181611614015281816127000152818161513b01526154740152610180518181816102f00152613f1201526101a051818181610961015261510801526101c05181818161091c01526150d501526101e051818181611ef80152611f2701526102005181615051015261022051818181611f640152818161282901528181612d840152612da50152f35b82516020840151610ae9918391309146916001600160a01b0316906110a3565b6003821015610b035781831b600e0155810160ff166108d7565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b7a9183916001600160a01b03169030466110a3565b6003821015610b035781831b60070155810160ff166107bc565b909192610bc060209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b930191016107ab565b865163ffffffff1681526020968701969185019101610774565b909192610c0f60209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161075f565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff60408601511611610757565b5063ffffffff60408501511663ffffffff60208601511611610750565b5063ffffffff60208501511663ffffffff85511611610749565b83516001600160401b0316815260209384019391909201918691016106f1565b6396fbf84360e01b5f5260045ffd5b8265ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff61012051168111610627565b634e487b7160e01b5f52602160045260245ffd5b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cf1575f91610d3c575b5061059c565b90506020813d602011610d7a575b81610d5760209383610f10565b81010312610d7657516001600160a01b0381168103610d76575f610d36565b5f80fd5b3d9150610d4a565b63c4c321d160e01b5f5260045ffd5b5060208201516001600160a01b031615610550565b5f610527565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cf1575f91610ddb575b5061051c565b90506020813d602011610e15575b81610df660209383610f10565b81010312610d7657516001600160a01b0381168103610d76575f610dd5565b3d9150610de9565b63265d356160e01b5f5260045ffd5b111590505f8061044e565b82111592505f610446565b604051637e062a3560e11b8152925060209150829060049082905afa908115610cf1575f91610e73575b50906103f6565b90506020813d602011610ea5575b81610e8e60209383610f10565b81010312610d7657610e9f90610f33565b5f610e6c565b3d9150610e81565b60208091610eba84610f6b565b815201910190610210565b60208091610ed284610f5a565b81520191019061011f565b60208091610eea84610f47565b8152019101906100df565b606081019081106001600160401b03821117610cfc57604052565b601f909101601f19168101906001600160401b03821190821017610cfc57604052565b51906001600160a01b0382168203610d7657565b519065ffffffffffff82168203610d7657565b519063ffffffff82168203610d7657565b51906001600160401b0382168203610d7657565b9080601f83011215610d76578151916001600160401b038311610cfc578260051b9060405193610fb26020840186610f10565b8452602080850192820101928311610d7657602001905b828210610fd65750505090565b60208091610fe384610f33565b815201910190610fc9565b81601f82011215610d76578051906001600160401b038211610cfc5760405192611022601f8401601f191660200185610f10565b82845260208383010111610d7657815f9260208093018386015e8301015290565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90602080835192838152019201905f5b8181106110845750505090565b82516001600160a01b0316845260209384019390920191600101611077565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a081526110e860c082610f10565b5190209056fe60e060405260033611610010575f80fd5b5f5f3560e01c80626760e1146131ed578063022c8cab146131c457806307ab54c1146127a35780630fefa5ea146123f85780631cdefecf146122fb578063200d2ed214611aa657806321b0344f1461184e578063223b4b0f1461183357806324b3d2a0146116ec578063313a737a146115975780633e7fa1e0146115725780635aa6e6751461152d5780635c975abb1461150a57806363caf4e6146114e45780636d8a3fd91461149f5780636e40a5ac146114585780637684e95a146113595780638456cb59146113405780638507be95146110005780638ba155d914610dfd578063900cf0cf14610dd657806393dea9a114610d49578063956555c714610d2757806396c1e52214610c61578063ad6f49a314610c28578063b1c9fe6e14610bff578063b719d03214610bba578063c74073a1146109ea578063ce11e6ab146109b8578063d113b95c14610990578063d598215b1461094b578063d6c0b2c414610906578063de242ff4146108db578063df6acdf9146105ea578063e01940f31461053c578063e6f2991f14610313578063e9518196146102d8578063fc0c546a146102935763fd9ee279146101c5575f80fd5b34610290576060366003190112610290576101de613f52565b6004356001600160401b0381169081810361025e5750601354906001600160401b03821610908115610262575b811561023a575b5061022b5761022861022336613a3c565b614239565b80f35b6377d6fff360e11b8152600490fd5b90506044359063ffffffff821680920361025e5760801c63ffffffff16115f610212565b8280fd5b90506024356001600160401b0381169081810361028e57506001600160401b038260401c16109061020b565b835b80fd5b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b503461029057806003193601126102905760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b508061031e366135a6565b6060820135907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166103588285613ca4565b90803b1561053857604051632002e18d60e01b8152336004820152608060248201529183356001600160a01b03811690819003610534576084840152602084013560a4840152604084013560c48401526060840135601e198536030181121561053457840191602083359301916001600160401b0384116105305783360383136105305788858094926103fa82948498608060e4860152610104850191613df1565b908a6044840152606483015203925af1908115610525578591610510575b505061042661048891613760565b9161043084613f0c565b61043c60408501613760565b93358094610448614c8a565b61045182614f41565b61045a81614cc7565b610482633b9aca006001600160401b0361047b61047686614477565b6144e3565b1602614db1565b846152c5565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b1561050b576104de928492836040518096819582946301e9a69560e41b845260048401613788565b03925af18015610500576104ef5750f35b816104f991613661565b6102905780f35b6040513d84823e3d90fd5b505050fd5b8161051a91613661565b61050b57835f610418565b6040513d87823e3d90fd5b8880fd5b8780fd5b8580fd5b5034610290576020366003190112610290576105566135e5565b60405163e01940f360e01b81526001600160a01b03918216600482015290602090829060249082907f0000000000000000000000000000000000000000000000000000000000000000165afa90811561050057602092916105bd575b506040519015158152f35b6105dd9150823d84116105e3575b6105d58183613661565b810190613a9a565b5f6105b2565b503d6105cb565b503461029057602036600319011261029057600435906001600160401b03821161029057366023830112156102905781600401356001600160401b0381116108d75736602482850101116108d757610640613f52565b6106486145fd565b61065061461e565b60ff60015460081c169260048410156108c357600284036108ab5791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166106a26138b6565b90803b156108a757602485936106d0604051968795869485946312c572c160e11b8652019060048501613e11565b03915afa801561050057610892575b50506001805461ff00191661030017905560195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561050b57602483858193819563dbbb415560e01b845260048401525af180156105005761087d575b506019546001600160a01b037f000000000000000000000000000000000000000000000000000000000000000081169116813b15610879578291602483926040519485938492637e51dad560e11b845260048401525af1801561050057610864575b506107e6614653565b6019549091506001600160a01b03166107fd613682565b813b1561050b57610344610829918580946040519687958694626760e160e01b865260048601906133c7565b6103248401525af180156105005761084f575b505f5160206155c05f395f51905f525d80f35b8161085991613661565b61029057805f61083c565b8161086e91613661565b61029057805f6107dd565b5050fd5b8161088791613661565b61029057805f61077b565b8161089c91613661565b61029057805f6106df565b8480fd5b6396fe8cdd60e01b83526024836108c186613418565bfd5b634e487b7160e01b83526021600452602483fd5b5080fd5b50346102905780600319360112610290576101206108f7613d3d565b6109046040518092613574565bf35b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102905780600319360112610290576002546102289047906001600160a01b03166144ff565b50346102905780600319360112610290576109d16137f0565b506101806109dd6139ff565b6109046040518092613514565b503461029057602036600319011261029057610a046135e5565b610a0c614095565b604051635b8ce81960e11b81526001600160a01b039190911690602081600481855afa908115610b75578391610b80575b506001600160a01b03163014801590610ae0575b610ace576001805461ff00191661020017905560195481600160a01b600160e01b03610a946001600160a01b03198416831760a01c6001600160401b0316613ab2565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610b75578391610b3b575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610a51565b90506020813d602011610b6d575b81610b5660209383613661565b8101031261025e57610b6790613882565b5f610b05565b3d9150610b49565b6040513d85823e3d90fd5b90506020813d602011610bb2575b81610b9b60209383613661565b8101031261025e57610bac90613882565b5f610a3d565b3d9150610b8e565b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b5034610290578060031936011261029057602060ff60015460081c16610904604051809261343a565b5034610290576020366003190112610290576020633b9aca006001600160401b03610c57610476600435614477565b1602604051908152f35b50346102905760403660031901126102905780610c7c6135e5565b6024359081151580920361087957610c92613f52565b60018060a01b0316807ffa473e61110eaa547b55e2e9925734e12a5b708649faf1fda786caddd9fef9956020604051858152a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b1561050b5760448492836040519586948593634b60f29160e11b8552600485015260248401525af18015610500576104ef5750f35b5034610290576020610d41610d3b366135a6565b90613ca4565b604051908152f35b50346102905760203660031901126102905760043563ffffffff81169081810361025e57610d75614095565b8115610dc757600c805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b503461029057806003193601126102905760206001600160401b03600c5416604051908152f35b50346102905760a036600319011261029057610e17614095565b604051610e2381613646565b60043565ffffffffffff8116810361025e57815236604312156108d757604051610e4e606082613661565b803660841161028e576024905b60848210610fe857505060208201908152608435906001600160a01b038216820361028e576040830191825265ffffffffffff83511680158015610fb7575b610f74575081516001600160a01b031615610f65579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b03905116600180841b03196002541617600255610f6160405180926134a4565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111610e9a565b60208091610ff584613404565b815201910190610e5b565b5034610290576020366003190112610290576004356001600160401b0381116108d7578060040190610500600319823603011261025e5761103f614095565b60ff60015416156113315761105382613e28565b6001600160401b03600c549181831691829116036113235761107f6001600160401b0391949394613ab2565b16806001600160401b031983161780600c556040519081600d9088905b600382106113005750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152366101c082015236886101e08301376101e03682810182018a9052601f01601f191682018290030190a267ffffffffffffffff60601b6111457f0000000000000000000000000000000000000000000000000000000000000000614dd1565b60601b16600163ffffffff60401b01600160a01b0319929092161717600c55610144820190608483019060248401855b60ff8116600381101561125b5761118c8184613971565b35916003811015611247578060011b92600e84015403611239576111b86111b38388613960565b613e28565b916111c38189613971565b356001600160801b03811693908490036112355760ff9460019461122e9360206111fc6001600160401b03600c5460601c16928d613960565b0135916001600160401b0360405195611214876135fb565b168552602085015260408401526060830152600d016143dd565b0116611175565b8a80fd5b6203d6fb60ea1b8952600489fd5b634e487b7160e01b89526032600452602489fd5b87846101a48901825b61126e8284614432565b90508110156112fc57604061128d826112878587614432565b90614467565b01356112a56112a0836112878688614432565b613efe565b60038110156112e8579082916001600160401b036112d460206112ce6001976112878a8c614432565b01613e28565b168752601601602052604086205501611264565b634e487b7160e01b86526032600452602486fd5b8380f35b6002608082611314600194879d9c9d61435f565b0193019101909197969761109c565b6203d6fb60ea1b8552600485fd5b633998b4d160e11b8352600483fd5b5034610290578060031936011261029057610228613acf565b50346102905760603660031901126102905760043560ff811681036108d757602435906001600160401b03821680920361025e5760443561139981613717565b916113a76040519384613661565b8183526113b382613717565b602084019490601f1901368637601682019160031115865b84811061141657878688604051928392602084019060208552518091526040840192915b8181106113fd575050500390f35b82518452859450602093840193909201916001016113ef565b81611444578061142860019285613896565b895284602052604089205461143d8289613774565b52016113cb565b634e487b7160e01b88526032600452602488fd5b5034610290576020366003190112610290576114726133ee565b6001600160401b0380835460801c1691161061149057610228613acf565b63d974b5eb60e01b8152600490fd5b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b5034610290576060366003190112610290576114fe614095565b61022861022336613a3c565b5034610290578060031936011261029057602060ff600154166040519015158152f35b50346102905780600319360112610290576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b503461029057806003193601126102905761158b6137f0565b506101806109dd6139c2565b506080366003190112610290578060643580611669575b6115b86004613f0c565b604435906001600160a01b0382168203610879576116119060043580936115dd614c8a565b6115e682614f41565b6115ef81614cc7565b61160b633b9aca006001600160401b0361047b61047686614477565b336152c5565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610879576040516301e9a69560e41b815291839183918290849082906104de903360048401613788565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610879578260405180926364eb8f6b60e11b82528183816116bb883360048401613788565b03925af1908115610b755783916116d4575b50506115ae565b816116de91613661565b6116e957815f6116cd565b50fd5b50346102905760c0366003190112610290573660c4116102905760606040516117158282613661565b81368237826004935b60ff811660038110156117ac5760038110156117995760ff918161179160019360061b89016040516020808201925f5160206155a05f395f51905f5284526001600160401b0361176d82613404565b16604084015201358a820152898152611787608082613661565b5190209187613971565b52011661171e565b603286634e487b7160e01b5f525260245ffd5b505090826001600160401b03600c5416916040516020810191829095905b6003821061181d576020610d41878787878281526117e9608082613661565b519020604051925f5160206155e05f395f51905f52868501526040840152818301528152611818608082613661565b61417f565b60208060019289518152019701910190956117ca565b50346102905780600319360112610290576020610d416138b6565b5034610290576060366003190112610290573660641161029057611870614095565b6005546004546003546001600160401b03909216918215159163ffffffff604091821c81169290911c1682611a55575b5050611a4357506003546001600160601b03166004556001600160401b036118e77f0000000000000000000000000000000000000000000000000000000000000000614dd1565b166001600160401b03196005541617600555604051611907606082613661565b6004815b60648210611a2257505063ffffffff815116158015611a08575b80156119eb575b80156119d5575b6119c6578181815b6003811061199c5750506003556040519082825b6003821061198057847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff86511681520193019101909161194f565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b1916179301910161193b565b63102722ab60e21b8252600482fd5b50620186a063ffffffff60408301511611611933565b5063ffffffff60408201511663ffffffff6020830151161161192c565b5063ffffffff60208201511663ffffffff82511611611925565b813563ffffffff81168103611a3f5781526020918201910161190b565b5f80fd5b63115fd03960e31b8252600452602490fd5b6001600160401b03919250611a9c90611a8d7f0000000000000000000000000000000000000000000000000000000000000000614dd1565b93818082119118021884613896565b9116105f806118a0565b5034610290578060031936011261029057604051611ac38161362a565b8181528160208201528160408201528160608201528160808201528160a0820152611aec6137a3565b60c08201528160e082015281610100820152816101208201526060610140820152606090604051611b1d8382613661565b82368237610160820152604051611b3381613646565b604051611b408482613661565b833682378152604051611b538482613661565b833682376020820152836040820152610180820152826101a0820152611b776137c1565b6101c0820152611b856137f0565b6101e08201528261020082015282610220820152611ba16137f0565b610240820152610260611bb261383c565b910152600154601954600c54604051630859bc9d60e31b81527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169593600881901c60ff169392916020816004818b5afa9081156122f05786916122b4575b506040516323784bad60e11b815286816004818c5afa9081156122a957879161220d575b5060405190611c4b82613646565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016825265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016602083015265ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166040830152611cda6137c1565b5060405192611ce884613646565b6001600160401b0360015460401c1684526001600160401b0360015460801c16602085015260015460c01c604085015260018060a01b036002541660405194611d3086613646565b65ffffffffffff8760101c16865260208601526040850152611d506137f0565b5060405194611d5e86613646565b60068a875b600382106121ef57505050611d766137f0565b50611d7f6139c2565b97611d88613d3d565b996040519d8e611d978161362a565b527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208f015260048110156121db57918d60806001600160401b038f9460ff9796958896604086015260018060a01b0382169085015260a01c1691015216151560a08d0152604051611e1281613646565b6001600160401b038b548181168352818160401c16602084015260801c16604082015260c08d01526001600160401b03871660e08d01526001600160401b03878c1c166101008d0152166101208b01526101408a0152610160890152604051611e7a81613646565b60405163ffffffff6003548181168352818160201c16602084015260401c166040820152611ea88982613661565b815260405163ffffffff6004548181168352818160201c16602084015260401c166040820152611ed88982613661565b60208201526001600160401b0360055416604082015261018089015260037f000000000000000000000000000000000000000000000000000000000000000010156121c7579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08a01526101c08901526101e088015260401c166102008601527f00000000000000000000000000000000000000000000000000000000000000001515610220860152610240850152610260840152604051916020835260018060a01b03845116602084015260018060a01b036020850151166040840152611fd160408501518285019061343a565b60018060a01b03908401511660808301526001600160401b0360808401511660a083015260a0830151151560c08301526001600160401b03604060c08501518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b8181106121a857505050610160840151816101c085015b6003821061218a575050506001600160401b0360406101808601516120cd61022087018251613447565b6120e06020820151610280880190613447565b0151166102e08401526101a0840151906003821015612176575061026083946121729261030086015261211d6101c08201516103208701906134a4565b6121316101e08201516103c0870190613514565b63ffffffff610200820151166105408601526102208101511515610560860152612165610240820151610580870190613514565b0151610700840190613574565b0390f35b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff8651168152019301910190916120a3565b82516001600160a01b031685526020948501949092019160010161208c565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b600260206001926121ff86613982565b815201930191019091611d63565b90503d8088833e61221e8183613661565b810190602081830312610534578051906001600160401b03821161053057019080601f8301121561053457815161225481613717565b926122626040519485613661565b81845260208085019260051b8201019283116122a557602001905b82821061228d575050505f611c3d565b6020809161229a84613882565b81520191019061227d565b8980fd5b6040513d89823e3d90fd5b90506020813d6020116122e8575b816122cf60209383613661565b81010312610538575160ff81168103610538575f611c19565b3d91506122c2565b6040513d88823e3d90fd5b5034610290576020366003190112610290576123156133ee565b61231d613f52565b60015460ff811615611331578254916001600160401b0380841691168181036123e3575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff1916600155600160801b600160c01b036123cb7f0000000000000000000000000000000000000000000000000000000000000000614dd1565b60801b16906001600160401b0360801b191617815580f35b6371cf511d60e11b8552600452602452604483fd5b506040366003190112610290576001600160401b036004351161029057366023600435011215610290576001600160401b036004356004013511610290573660246004356004013560071b6004350101116102905760405161010081018181106001600160401b0382111761278f576040528181528160208201528160408201526060808201528160808201528160a08201528160c08201528160e082015261249f614c8a565b600435600401351561278057604051828152611860810160405260608201526124cd6004356004013561372e565b825b60043560040135811015612652578060071b60043501602481016124f281613f0c565b6124fe60648301613760565b60208601518235108015612644575b8015612638575b6125a2575b916084918361252a60019695614cc7565b60608801519081518201908760581b8860f81b033360581b168860f91b176020830152833560301b90888060601b03199060601b16176035820152605485850135910152605481510190525f19608088015101903560a08801510160a08801526080870152013561259b8285613774565b52016124cf565b6125ac8235614f41565b6125b586614d45565b6125bf8235614477565b600381101561144457916001949391836001600160401b03603f608496891b60060154166040031660808a015260ff8116895265ffffffffffff875460101c1665ffffffffffff61261a8961261385614fd4565b0193613ffe565b1660408b015281808211911802186020890152919394509150612519565b50608086015115612514565b50604086015182351161250d565b50919061265e81614d45565b61266b60e0820151614db1565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031692833b1561025e5760405190631c438dc560e11b8252606482013360048401526024356024840152606060448401528151809152602060848401920190855b81811061276a57505050818495818681819503925af1908115610b75578391612755575b505060a001517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610879576040516301e9a69560e41b815291839183918290849082906104de903360048401613788565b8161275f91613661565b6116e957815f6126f8565b82518452602093840193909201916001016126d4565b63ade576c560e01b8252600482fd5b634e487b7160e01b83526041600452602483fd5b503461029057604036600319011261029057600435906001600160401b0382116102905736602383011215610290576001600160401b0382600401351161029057366024836004013560051b84010111610290576024356001600160401b0381116108d75780600401906064369101116108d75761281f6145fd565b61282761461e565b7f000000000000000000000000000000000000000000000000000000000000000061313d575b82600401351561312e57600c547f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316906001600160401b0316835b85600401358110612f90575050606060808190526040519391506128b49084613661565b805b6080518110612f605750805b60ff811660038110156129345760ff9161292d82612925612904826128ff886128f06112a060019a8e613edb565b1660048e013560248f01613e87565b613960565b9161291c612912828b613edb565b6020810190613ea9565b9290918b613971565b5192856148c6565b01166128c2565b60a0839052858380875b600360ff84161015612d77579261295860ff841685613971565b519082946003851015955b602084015180821015612d51578161297a91613e7a565b96612d3d57603f8660011b600d0154166040036001600160401b038111612d2957845160408601519098906129c06001600160401b038416808418818510021885613896565b805f19810111612d1557906129d8915f190190613774565b5198603484028101996129f08a60011b600d01613982565b916001600160401b038516848118818610028082149118603480820291909104141715612d0157612a346001600160401b038616858118818710021860340261407a565b90612a426040519283613661565b6001600160401b0386168581188187100218603402808352612a639061407a565b6020830190601f19013682378251916034890201905e825160c0528a60018060801b03602085015116916001600160401b0360c0511692948c809f66ffffffffffffff60c05160081c1682528460160160205260408220545b60c0516001600160401b038c81168c8118818e1002189116018710612c23575050612b4082612b5a60ff6001600160401b037f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc9560016001603a1b0382612b629c9b9a99511660061c1690600160a01b5c90600160a01b5d604051968780976134d7565b608086015260c060a08601521696169460c0830190614f1d565b0390a36145cc565b916001600160801b038111612c0c57906001600160401b038a92612ba57f0000000000000000000000000000000000000000000000000000000000000000614dd1565b908260405196612bb4886135fb565b1686526001600160801b0316602086015216604084015260805183015261144457612c07939291612bf36001600160401b03928b60011b600d016143dd565b818316811090828416180291161890613896565b612963565b6306dfcc6560e41b8a526080600452602452604489fd5b9097956001019560ff871615612cc7575b6001808360ff8a161c1614612c625760349060298a015160d01c0198612c5b81898961534c565b0190612abc565b97603490612c6f88615333565b845160061c60016001603a1b03166001600160401b03612c8e8a6145cc565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff8b1692a3612c5b565b9293945050612ced57908c8e93928560081c5f528460160160205260405f205490612c34565b634e487b7160e01b8d52603260045260248dfd5b634e487b7160e01b8a52601160045260248afd5b634e487b7160e01b89526011600452602489fd5b634e487b7160e01b86526011600452602486fd5b634e487b7160e01b85526032600452602485fd5b50600192965060ff9350612d6b909591949560a051613896565b60a0520116919061293e565b839060a05115612edc57507f00000000000000000000000000000000000000000000000000000000000000007f0000000000000000000000000000000000000000000000000000000000000000612ec6575b612de2575b50805f5160206155c05f395f51905f525d80f35b815b60ff81166003811015612ebd57612dfa82614565565b65ffffffffffff612e0a85613ffe565b1691818082109118021810612eb257835b83600401358110612e35575050600160ff915b0116612de4565b612e516111b3836128ff848860049a989a013560248a01613e87565b6003861015612e9e576001600160401b03808760011b600d015416911690818110612e83575050600101939193612e1b565b849250606493639c55979360e01b8452600452602452604452fd5b634e487b7160e01b84526032600452602484fd5b50600160ff91612e2e565b50505081612dce565b50637fffffff600c5460411c1660a05110612dc9565b82805b60ff81166003811015612f5157608051612ef98286613971565b510151612f0c575060010160ff16612edf565b60038293921015612f3d576001600160401b0360449360011b600d015416906330283d7560e11b8352600452602452fd5b634e487b7160e01b82526032600452602482fd5b63f2ce93c560e01b8352600483fd5b602090604051612f6f816135fb565b838152838382015260805160408201528360805182015281860152016128b6565b909293612fa882876004989598013560248601613e87565b9160609360405196612fba8689613661565b85368937835b60ff811660038110156130365760ff918161302e612fe06001948b613960565b6040516020808201925f5160206155a05f395f51905f5284526001600160401b0361300a82613404565b16604084015201358d8201528c8152613024608082613661565b519020918d613971565b520116612fc0565b505095935096939091956040516020810191829089915b600383106131185750505090818361309e94935261306c608082613661565b51902090604051915f5160206155e05f395f51905f526020840152856040840152818301528152611818608082613661565b6130bd6130b383896004013560248b01613e87565b60c0810190613ea9565b91853b15610534579087916130e660405194859384936312c572c160e11b855260048501613e11565b0381875afa80156122f057908691613103575b5050600101612890565b8161310d91613661565b6108a757845f6130f9565b602080600192845181520192019201919061304d565b6326190c7560e11b8252600482fd5b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b0361317282614dd1565b166001600160401b038360a01c16146131b557600160a01b600160e01b039061319a90614dd1565b60a01b16906001600160401b0360a01b191617600c5561284d565b634bf6f02560e11b8452600484fd5b50346102905780600319360112610290576103206131e0613682565b61090460405180926133c7565b34611a3f57610340366003190112611a3f573661032411611a3f577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031633036133b45761010061ff001960015416176001556132a26132856132696001600160401b036132626013614735565b92906145cc565b166001600160401b031960145416176014556103243590613896565b6001600160401b0360135460401c169081808210911802186145cc565b60148054600160401b600160801b03191660409290921b600160401b600160801b03169190911790556132d4426145cc565b60148054600160801b600160c01b03191660809290921b600160801b600160c01b0316919091179055610e1042045f81815260156020525b60198110806133aa575b156133a85761332481613e68565b3561332f8284613e7a565b5f52601560205260405f205561334d61334782613e68565b356145cc565b6001600160401b038060145416911601906001600160401b038211613394576001600160401b0361338f92166001600160401b03196014541617601455613e5a565b61330c565b634e487b7160e01b5f52601160045260245ffd5b005b5081811115613316565b63ff0418ed60e01b5f523360045260245ffd5b905f905b601982106133d857505050565b60208060019285518152019301910190916133cb565b600435906001600160401b0382168203611a3f57565b35906001600160401b0382168203611a3f57565b600481101561342657600452565b634e487b7160e01b5f52602160045260245ffd5b9060048210156134265752565b905f905b6003821061345857505050565b60208060019263ffffffff86511681520193019101909161344b565b905f905b6003821061348557505050565b6020806001926001600160401b03865116815201930191019091613478565b60809065ffffffffffff81511683526134c560208201516020850190613474565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b6003821061352557505050565b602060808261353760019487516134d7565b01930191019091613518565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c060406135a493613588848251613543565b61359a60208201516060860190613474565b0151910190613474565b565b90600319820160a08112611a3f57608013611a3f57600491608435906001600160401b038211611a3f576080908290036003190112611a3f5760040190565b600435906001600160a01b0382168203611a3f57565b608081019081106001600160401b0382111761361657604052565b634e487b7160e01b5f52604160045260245ffd5b61028081019081106001600160401b0382111761361657604052565b606081019081106001600160401b0382111761361657604052565b90601f801991011681019081106001600160401b0382111761361657604052565b61032090816040516136948282613661565b369037604051916136a58184613661565b368337610e104204905f5b6019811090818061370d575b15613706576136cb8185613e7a565b5f52601560205260405f205491156136f2576136ed918160051b860152613e5a565b6136b0565b634e487b7160e01b5f52603260045260245ffd5b5090915050565b50838111156136bc565b6001600160401b0381116136165760051b60200190565b9061373882613717565b6137456040519182613661565b8281528092613756601f1991613717565b0190602036910137565b356001600160a01b0381168103611a3f5790565b80518210156136f25760209160051b010190565b6001600160a01b039091168152602081019190915260400190565b604051906137b082613646565b5f6040838281528260208201520152565b604051906137ce82613646565b5f60408382815281516137e2606082613661565b606036823760208201520152565b6040519060606138008184613661565b825f5b82811061380f57505050565b60209060405161381e816135fb565b5f81525f838201525f60408201525f60608201528184015201613803565b6040519061384982613646565b816138526137a3565b8152604060609181516138658482613661565b83368237602082015281519261387b8185613661565b3684370152565b51906001600160a01b0382168203611a3f57565b9190820180921161339457565b8181029291811591840414171561339457565b61395d6001600160401b03600c54166019546138d06137f0565b506138e16138dc6139ff565b61413d565b6138e96137f0565b506138f56138dc6139c2565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c0815261181860e082613661565b90565b9060038110156136f25760061b0190565b9060038110156136f25760051b0190565b9060405161398f816135fb565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b604051906139cf82613646565b600d5f835b600382106139e157505050565b600260206001926139f186613982565b8152019301910190916139d4565b60405190613a0c82613646565b60065f835b60038210613a1e57505050565b60026020600192613a2e86613982565b815201930191019091613a11565b6060906003190112611a3f5760405190613a5582613646565b816004356001600160401b0381168103611a3f5781526024356001600160401b0381168103611a3f5760208201526044359063ffffffff82168203611a3f5760400152565b90816020910312611a3f57518015158103611a3f5790565b6001600160401b03166001600160401b0381146133945760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115613c7a575f91613c85575b50159081613c04575b50613bf1576001805460ff811615613b9b575b60ff1916176001555f546001600160401b03613b5d818316613ab2565b1680916001600160401b031916175f556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b613bc47f0000000000000000000000000000000000000000000000000000000000000000614dd1565b5f8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055613b40565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa908115613c7a575f91613c40575b506001600160a01b03163314155f613b2d565b90506020813d602011613c72575b81613c5b60209383613661565b81010312611a3f57613c6c90613882565b5f613c2d565b3d9150613c4e565b6040513d5f823e3d90fd5b613c9e915060203d6020116105e3576105d58183613661565b5f613b24565b604061395d926060613cb582613760565b93613cc1848201613760565b8451957f013ee70539082e7657bee5b534abd6697afb04930c618c77ed0384442f95d7d7602088015260018060a01b03168587015260208201358387015260018060a01b03166080860152803560a0860152013560c0840152602081013560e08401520135610100820152610100815261181861012082613661565b613d4561383c565b90604051613d5281613646565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff81166003811015613deb5781613dc26001600160401b03613de0600194613dc8613dbb60ff98614565565b95906145cc565b946145cc565b88519084613dd7848d51613971565b91169052613971565b911690520116613d8e565b50505050565b908060209392818452848401375f828201840152601f01601f1916010190565b60409061395d949281528160208201520191613df1565b356001600160401b0381168103611a3f5790565b8115613e46570490565b634e487b7160e01b5f52601260045260245ffd5b5f1981146133945760010190565b60198110156136f25760051b60040190565b9190820391821161339457565b91908110156136f25760051b8101359060de1981360301821215611a3f570190565b903590601e1981360301821215611a3f57018035906001600160401b038211611a3f57602001918136038313611a3f57565b9060038110156136f25760051b81013590603e1981360301821215611a3f570190565b3560ff81168103611a3f5790565b602001357f000000000000000000000000000000000000000000000000000000000000000090818103613f3d575050565b6324497bc360e01b5f5260045260245260445ffd5b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115613c7a575f91613fc4575b506001600160a01b03163303613fb157565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613ff6575b81613fdf60209383613661565b81010312611a3f57613ff090613882565b5f613f9f565b3d9150613fd2565b60ff168061402b57507f000000000000000000000000000000000000000000000000000000000000000090565b600103614056577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b03811161361657601f01601f191660200190565b61409d614e4e565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166140d03661407a565b6140dd6040519182613661565b3681526020810190365f83375f6020368301015251902090803b15611a3f5760405163967fee2960e01b8152915f918391829084908290614122903360048401613788565b03925af18015613c7a576141335750565b5f6135a491613661565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152614179608082613661565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261421460c082613661565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b6001600160401b0381511660208201906001600160401b0382511690818082109118021861426a600a820482613e7a565b65ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000161161434d5750604082019163ffffffff8351161561433e577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da926060926142d8614816565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b1617905561432e614816565b61433b6040518092613543565ba1565b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b9060606001916001600160401b0380825116166001600160401b0319855416178455614414838060801b0360208301511685614391565b61442b6001600160401b03604083015116856143ba565b0151910155565b903590601e1981360301821215611a3f57018035906001600160401b038211611a3f57602001916060820236038313611a3f57565b91908110156136f2576060020190565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff1681116144ab57505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16106144de57600190565b600290565b6001600160401b0390613fc060015460401c9160061b161c1690565b81471061454e575f80809381938260405161451b602082613661565b526001600160a01b03165af11561452e57565b3d1561453f576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b906145706013614735565b601393919354936001600160401b038086169560401c169460ff8194166145a5575b5082039084039181111502928111150290565b6145c49193506145b990600a810490613e7a565b94600a810490613e7a565b93915f614592565b6001600160401b0381116145e6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b60ff6001541661460f576135a4614e4e565b63a792dfa360e01b5f5260045ffd5b5f5160206155c05f395f51905f525c6146445760015f5160206155c05f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b6014546001600160401b038160801c169161469b6146718442613e7a565b63ffffffff614690601354926001600160401b038460401c16906138a3565b9160801c1690613e3c565b6001600160401b038360401c16908103908111150290610e1080420494049260196146c68587613e7a565b101561472c579293926001600160401b03165b84841180614721575b1561471a576018198401908482116133945761470a915f52601560205260405f205490613e7a565b928015613394575f1901926146d9565b9350909150565b5060198410156146e2565b505f9350909150565b6001810154906001600160401b038260801c16926147746147568542613e7a565b63ffffffff6146908554926001600160401b038460401c16906138a3565b6001600160401b038460401c16908103908111150290610e10804204950493601961479f8688613e7a565b101561480b579394600293909301936001600160401b03165b85841180614800575b156147f857601819840190848211613394576147e8915f528560205260405f205490613e7a565b928015613394575f1901926147b8565b945091509150565b5060198410156147c1565b5092509250505f9190565b61485d61482e6001600160401b036132626013614735565b166001600160401b031960145416176014556001600160401b0360135460401c169081808210911802186145cc565b60148054600160401b600160801b03191660409290921b600160401b600160801b031691909117905561488f426145cc565b60148054600160801b600160c01b03191660809290921b600160801b600160c01b0316919091179055610e1042045f526015602052565b9392919060038510156136f2578460011b9081600d0154936148f2816001600160401b03871695614e7d565b94919492909215614c71575081158015614c56575b614c4c57846001600160401b0361491d85613e28565b16036001600160401b038111613394576001600160401b0316938285118060608a0152614c4157603461495286600e95613e7a565b02018088529101546149638461372e565b9160405160348602820192602085019260208301915b858210614c24575050505050508060408701525f19830190838211613394576020916149a491613774565b5191013503614c0e578063ffffffff806149cc93969495961091180263ffffffff1883613896565b91815191816149da87614565565b8196919481986149e98b614fd4565b9a65ffffffffffff6149fa82613ffe565b169b66ffffffffffffff826016019360081c165f5282602052600160405f2054945b019b868d11614bef578d60298c015160d01c9060018d5160f81c1490811591614be4575b8115614bda575b50614bad5760ff8e168015614b93575b60018781921c1614614b8657602f8c015160d81c4211614b7f5780915b8082118015614b76575b614a975791603491600193039b039b5b019a999c614a1c565b999e50505050505050614af5929550613285915060209794614b71975b039384916001600160401b03614adc614ad7614ad06013614735565b9690613896565b6145cc565b166001600160401b031960145416176014550390613896565b60148054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055614b27426145cc565b601454906001600160401b0360801b9060801b16906001600160401b0360801b191617601455610e1042045f5260158552614b6760405f20918254613896565b90555f1901613e7a565b910152565b508b8311614a7e565b5f91614a74565b5098996034600191614a8e565b60088f901c5f908152602087905260409020549650614a57565b6001600160401b03848f614bc260ff916145cc565b916379dd2e9b60e11b5f52166004521660245260445ffd5b905081118f614a47565b848311159150614a40565b979c5050505050614af5929550613285915060209794614b7197614ab4565b60ff8563ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e6020603460548520928387520194019390614979565b505050505050505050565b5050505050505050565b50846001600160401b03614c6985613e28565b161115614907565b60ff896306cdc69760e01b5f521660045260245260445ffd5b60015460ff811661460f5760081c60ff1660048110156134265760018103614caf5750565b6396fe8cdd60e01b5f52614cc290613418565b60245ffd5b614cd081615040565b614cd75750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b93926054925f948651870193600160581b600160f81b039060581b16600360f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b60608101605481515104918215614dac575f9260ff82511690835191614d7d60a085019182519460c087019586519003913390615176565b505192633b9aca0060e08201926001600160401b03614da160ff86519551166144e3565b160202019052525152565b505050565b803403614dbb5750565b6323b18f5f60e01b5f523460045260245260445ffd5b15614e415760405163a3b1b31d60e01b815260208160048160645afa8015613c7a575f90614e08575b6001600160401b0391501690565b506020813d602011614e39575b81614e2260209383613661565b81010312611a3f576001600160401b039051614dfa565b3d9150614e15565b6001600160401b03431690565b60ff60015460081c16600481101561342657600181141580614e72575b614caf5750565b506002811415614e6b565b9091821580159081614f03575b50614ef95760405192820183805b828510614eb557603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015614edc5780828092873701935b018490614e98565b601b90826033198701875e601a6001820160158801370193614ed4565b5f92508291508190565b90506136f2576001600160f81b031982358116145f614e8a565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b65ffffffffffff60015460101c16908181108015614fa3575b614f62575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111614f5a565b60ff1680614fe157505f90565b6001036150145765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f00000000000000000000000000000000000000000000000000000000000000001661507a57505f90565b801590811561516c575b8115615139575b8115615106575b81156150d3575b81156150a3575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615099565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615092565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168114915061508b565b3081149150615084565b939260038510156136f25760079161526c8660011b9283600601928354906001600160401b0382169960016001603a1b038b60061c16917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b03604051936151e6858c61435f565b60a0608086015260018060a01b03169516931691806152098d60a0830190614f1d565b0390a46152516001600160401b036152407f0000000000000000000000000000000000000000000000000000000000000000614dd1565b9a8160548b510416011699856143ba565b6001600160801b0391821660409190911c8216011682614391565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b8284106152ab575050505055565b909192948252603485825e6054808320950192919061529d565b604080515f815260c081019091528051600160f91b605884901b600160581b600160f81b03161760209183019182015260609390931b6001600160601b031916603085901b1760358401526054928301949094528351909101835261395d929061532e83614477565b615176565b60406001915f1990081b600160a01b5c17600160a01b5d565b9190602f82015160d81c42116154d2576015820191825160601c61536f81615040565b159081615443575b50156153835750505050565b64ffffffffff821161542b5760ff6001600160401b03836153f76153f160609564ffffffffff5f5160206155805f395f51905f5298169851871c9060296001820151891c91015160d01c916153e88b84604051945f865260c086016040528486614cf7565b61532e83614477565b91615333565b8160016001603a1b03815f1989011660061c16916040519788525f602089015216604087015216941692a35f808080613deb565b506306dfcc6560e41b5f52602860045260245260445ffd5b60298301516040516340c10f1960e01b815292506020918391829161546f9160d01c9060048401613788565b03815f7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165af1908115613c7a575f916154b3575b505f615377565b6154cc915060203d6020116105e3576105d58183613661565b5f6154ac565b64ffffffffff811161556857606060ff6001600160401b038361553a6153f164ffffffffff5f5160206155805f395f51905f529716976015810151871c9060296001820151891c91015160d01c916153e88b84604051945f865260c086016040528486614cf7565b8160016001603a1b03815f1989011660061c16916040519788526001602089015216604087015216941692a3565b6306dfcc6560e41b5f52602860045260245260445ffdfee0534ef6fb8b7537fcd6271c76a9914a73c9f4f104af40ad1e8bfdc874ec602929ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f00fe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598610180806040523461045e57611418803803809161001d8285610462565b833981019060408183031261045e5780516001600160401b03811161045e5782610048918301610485565b60208201519092906001600160401b03811161045e576100689201610485565b906040918251916100798484610462565b60018352603160f81b6020840190815281519092906001600160401b03811161036357600354600181811c91168015610454575b602082101461034557601f81116103e6575b50806020601f8211600114610382575f91610377575b508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103635760045490600182811c92168015610359575b60208310146103455781601f8493116102cf575b50602090601f8311600114610269575f9261025e575b50508160011b915f199060031b1c1916176004555b610154816104da565b61012052610161836104da565b6101405260208151910120918260e05251902080610100524660a05282519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f84528483015260608201524660808201523060a082015260a081526101cc60c082610462565b5190206080523060c05233610160819052600880546001600160a01b031916909117905551610ed29081610546823960805181610c36015260a05181610cf3015260c05181610c00015260e05181610c8501526101005181610cab0152610120518161056b01526101405181610594015261016051818181610108015281816103da015281816106d601526108740152f35b015190505f80610136565b60045f9081528281209350601f198516905b8181106102b7575090846001959493921061029f575b505050811b0160045561014b565b01515f1960f88460031b161c191690555f8080610291565b9293602060018192878601518155019501930161027b565b828111156101205760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020851061033d575b849392601f0160051c82900391015f5b82811061032d575050610120565b5f8183015585945060010161031f565b5f915061030f565b634e487b7160e01b5f52602260045260245ffd5b91607f169161010c565b634e487b7160e01b5f52604160045260245ffd5b90508301515f6100d5565b60035f9081528181209250601f198416905b8181106103ce575090836001949392106103b6575b5050811b016003556100e9565b8501515f1960f88460031b161c191690555f806103a9565b9192602060018192868a015181550194019201610394565b818111156100bf5760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044c575b81601f9101920160051c03905f5b82811061043f5750506100bf565b5f82820155600101610431565b5f9150610423565b90607f16906100ad565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036357604052565b81601f8201121561045e578051906001600160401b03821161036357604051926104b9601f8401601f191660200185610462565b8284526020838301011161045e57815f9260208093018386015e8301015290565b601f8151116105055760208151910151602082106104f6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde03146109a757508063075461721461097f578063095ea7b31461095957806318160ddd1461093c5780631e9a69501461085457806323b872dd14610775578063313ce5671461075a5780633644e5151461073857806340c10f19146106ba57806370a08231146106835780637ecebe001461064b57806384b0196e1461055357806395d89b411461044757806396c1e522146103b0578063a9059cbb1461037f578063d505accf1461023a578063dd62ed3e146101ea578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a957610105610a83565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b0319166001600160a01b039290921691821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610138565b5f80fd5b346101a95760203660031901126101a9576001600160a01b036101ce610a83565b165f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a957610203610a83565b61020b610a99565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b346101a95760e03660031901126101a957610253610a83565b61025b610a99565b604435906064359260843560ff811681036101a95784421161036c5761032f6103389160018060a01b03841696875f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528a604084015260018060a01b038916606084015289608084015260a083015260c082015260c081526102fd60e082610aaf565b519020610308610bfd565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610dba565b90929192610e3d565b6001600160a01b031684810361035557506103539350610d19565b005b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576103a561039b610a83565b6024359033610b79565b602060405160018152f35b346101a95760403660031901126101a9576103c9610a83565b602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610432575b6101815760018060a01b03165f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b031633141561040a565b346101a9575f3660031901126101a9576040515f6004548060011c90600181168015610549575b6020831081146105355782855290811561051157506001146104b3575b6104af8361049b81850382610aaf565b604051918291602083526020830190610a5f565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b8082106104f75750909150810160200161049b61048b565b9192600181602092548385880101520191019092916104df565b60ff191660208086019190915291151560051b8401909101915061049b905061048b565b634e487b7160e01b5f52602260045260245ffd5b91607f169161046e565b346101a9575f3660031901126101a9576105ef61058f7f0000000000000000000000000000000000000000000000000000000000000000610d7c565b6105b87f0000000000000000000000000000000000000000000000000000000000000000610d7c565b60206105fd604051926105cb8385610aaf565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610a5f565b908582036040870152610a5f565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061063457505050500390f35b835185528695509381019392810192600101610625565b346101a95760203660031901126101a9576001600160a01b0361066c610a83565b165f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576001600160a01b036106a4610a83565b165f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576106d3610a83565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610723575b6101815761071960209160243590610ae5565b6040519015158152f35b506008546001600160a01b0316331415610706565b346101a9575f3660031901126101a9576020610752610bfd565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a95761078e610a83565b610796610a99565b6001600160a01b0382165f818152600160209081526040808320338452909152902054909260443592915f1981106107d4575b506103a59350610b79565b838110610839578415610826573315610813576103a5945f52600160205260405f2060018060a01b0333165f526020528360405f2091039055846107c9565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a95761086d610a83565b60243590337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610927575b610181576001600160a01b0316801561091457805f525f60205260405f20548281106108fb576020835f945f516020610eb25f395f51905f52938587528684520360408620558060025403600255604051908152a3005b9063391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108a4565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576103a5610975610a83565b6024359033610d19565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a55575b6020831081146105355782855290811561051157506001146109f7576104af8361049b81850382610aaf565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a3b5750909150810160200161049b61048b565b919260018160209254838588010152019101909291610a23565b91607f16916109cb565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b03821682036101a957565b602435906001600160a01b03821682036101a957565b90601f8019910116810190811067ffffffffffffffff821117610ad157604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f8181526009602052604090205490919060ff16610b73578115610b605760025490808201809211610b4c5760205f516020610eb25f395f51905f52915f9360025584845283825260408420818154019055604051908152a3600190565b634e487b7160e01b5f52601160045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b50505f90565b6001600160a01b0316908115610914576001600160a01b0316918215610b6057815f525f60205260405f2054818110610be457815f516020610eb25f395f51905f5292602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610cf0575b15610c58577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610cea60c082610aaf565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610c2f565b6001600160a01b0316908115610826576001600160a01b03169182156108135760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610dab5760405191610d98604084610aaf565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e32579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e27575f516001600160a01b03811615610e1d57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610e9d5780610e4f575050565b60018103610e665763f645eedf60e01b5f5260045ffd5b60028103610e81575063fce698f760e01b5f5260045260245ffd5b600314610e8b5750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60a0806040523460455760643b15156080525f80546001600160a01b03191633179055610a51908161004a82396080518181816102660152818161046901526105640152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146107f95780630bb4b6aa146107605780632002e18d146104b357806338871b8a146103495780635e280f1114610322578063c9d71ed6146101ef578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca57610089610824565b5f54906001600160a01b03821633036100b7576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576100e7610824565b6024356001600160401b0381116100ca5761010690369060040161083a565b909161011182610906565b9061011f6040519283610899565b82825261012b83610906565b6020830190601f19013682376001600160a01b03909116905f5b848110156101a257825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018e5760206001938701015201610145565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101cd575050500390f35b82516001600160401b03168452859450602093840193909201916001016101bf565b346100ca5760403660031901126100ca57610208610824565b5f5460243591906001600160a01b031633036100b75760018060a01b031690815f52600260205260405f20825f52600160205260405f20825f526020526001600160401b0360405f20541661030b5780546102f8576001919261028a7f000000000000000000000000000000000000000000000000000000000000000061091d565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526102e8606083610899565b8219915190201691161790555f80f35b82631b4178cb60e31b5f5260045260245ffd5b50906315f7619f60e11b5f5260045260245260445ffd5b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca57610362610824565b6044356001600160401b0381116100ca5761038190369060040161083a565b5f54909291906001600160a01b031633036100b75760018060a01b03821690815f5260026020526103b560405f20936108ba565b602435036104a057604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca57826040916104579360051b80918484013781010301601f198101835282610899565b51902090556001600160401b0361048d7f000000000000000000000000000000000000000000000000000000000000000061091d565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576104cc610824565b6024356001600160401b0381116100ca578036039160806003198401126100ca575f5460443593606435916001600160a01b031633036100b75760048401356001600160a01b038116959093908685036100ca57865f52600260205260405f20875f52600160205260405f20825f526020526001600160401b0360405f205416610749576044870135815403610736576001906105887f000000000000000000000000000000000000000000000000000000000000000061091d565b895f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526105e6606083610899565b82199151902016911617905560248501358042101561072457506001600160a01b0316851415938461062f575b5050505061061d57005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576106738484836109a5565b5060048195929510156107105786901594856106fd575b505083156106a2575b50505090501582808080610613565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161680838080610693565b6001600160a01b0316149350858761068a565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b50866315f7619f60e11b5f5260045260245260445ffd5b346100ca5760203660031901126100ca57610779610824565b5f604080516107878161086a565b828152826020820152015260018060a01b03165f526002602052606060405f206040516107b38161086a565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca57602061081c610817610824565b6108ba565b604051908152f35b600435906001600160a01b03821682036100ca57565b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b606081019081106001600160401b0382111761088557604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761088557604052565b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b03191682840152918152610900606082610899565b51902090565b6001600160401b0381116108855760051b60200190565b156109985760405163a3b1b31d60e01b815260208160048160645afa801561098d575f90610954575b6001600160401b0391501690565b506020813d602011610985575b8161096e60209383610899565b810103126100ca576001600160401b039051610946565b3d9150610961565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036109cf576109c89250602081013591604082359201355f1a906109d9565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610a46579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561098d575f516001600160a01b03811615610a3c57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106d857612810803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611e4590816109ab82396080518181816104630152611795015260a051816107a50152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206127f05f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206127f05f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461122957806318cb2b18146111e4578063200d2ed214610d94578063258ae58214610d5857806326eb0f4a14610c9257806342cde4e814610c6f578063452a932014610c4757806346f0975a14610bc55780634cdb99ea14610a6a578063562aa20114610a305780637beca40814610a015780638a0dac4a146109d3578063967fee29146109ad578063b2fe131e146106cb578063ba90435f146105ce578063bc5a537714610592578063bea2080114610562578063c4d252f5146104f2578063cd5ad4c514610487578063d33219b414610447578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a13636611484565b6020815191012033306118c8565b6101b88461135b565b936101c6604051958661133a565b8452602084019460240190855b8183106104275750505082519360038310801561041e575b8015610411575b6103fa575f5b60035481101561025757600354811015610243575f516020611de55f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103925750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038057508351906001600160401b03821161036c57600160401b821161036c5760035482600355808310610341575b5060035f5260205f205f5b838110610324576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906103199083018c6112ad565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102c0565b60035f52828060205f20019103905f5b82811061035f5750506102b5565b5f82820155600101610351565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103a48389611372565b51166001600160a01b0390911610156103eb5760016001600160a01b036103cb8389611372565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104a0611281565b6104ad6101a13636611484565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061054d575b61053a5761052681611a47565b505f516020611e255f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610519565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105c66020916105bd611297565b604435916114c7565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106c2576105fe6001611386565b906001600160a01b0361061082611386565b541633036106af576001600160401b0361062c61063692611386565b5460a01c16611a05565b546001600160a01b03811615159081610677575b50610668571561065f5761065d336115ed565b005b61065d33611934565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c1662127500810180911161069b574211158261064a565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105fe5f611386565b34610131576040366003190112610131576106e4611281565b6024356001600160401b03811161013157610703903690600401611254565b5f549092906001600160a01b0316330361099a576001600160401b03831161036c57601f19601f8401169160405161073e602085018261133a565b8481526020810136868401116101315761076791868483375f60208883010152519020836119d5565b9361077185611bac565b15610987576040600754116109785781356001600160e01b03198116949060048310610958575b506107a161178e565b93867f000000000000000000000000000000000000000000000000000000000000000015610950575060405163a3b1b31d60e01b81529460208660048160645afa80156109455788965f91610910575b50915b604051916108018361131f565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108ae61178e565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161093d575b8161092c6020938361133a565b8101031261013157879551896107f1565b3d915061091f565b6040513d5f823e3d90fd5b9443916107f4565b6001600160e01b0319600484900360031b81901b90911616945086610798565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761065d6109c9611281565b60243590336118c8565b346101315760203660031901126101315761065d6109ef611281565b6109fc6101a13636611484565b611934565b346101315760203660031901126101315760043560028110156101315780610a2b61065d9261172e565b61187a565b34610131576020366003190112610131576001600160a01b03610a51611281565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610a8f611297565b604435916064356001600160401b03811161013157610ab2903690600401611254565b90610abc8361172e565b84421015610bb257610ad484958495610ad9956114c7565b6113b1565b610ae161178e565b916001610aed83611386565b5460e01c0163ffffffff811161069b5760405191610b0a83611304565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b3c84611386565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610ba061178e565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301915f516020611de55f395f51905f5291905b818110610c2857610c2485610c108187038261133a565b6040519182916020835260208301906112ad565b0390f35b82546001600160a01b0316845260209093019260019283019201610bf9565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610cab611281565b60243580151590818103610131575f546001600160a01b0316330361099a576001546001600160a01b0393841693168314610d455715610d3657610cee82611b41565b505b602060055411610d275760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d3f82611c74565b50610cf0565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610d8b61065d913690600401611254565b906004356113b1565b34610131575f36600319011261013157604051610db0816112e9565b5f81525f60208201525f604082015260608082015260606080820152604090815190610ddc838361133a565b5f5b8381106111bf575060a00152805180816020600754928381520160075f5260205f20925f5b8181106111a6575050610e189250038261133a565b805191610e248361135b565b92610e318251948561133a565b808452610e40601f199161135b565b015f5b8181106111735750505f5b8251811015610ed65780610e6460019285611372565b515f526009602052825f206001600160401b036002855192610e858461131f565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610ec48287611372565b52610ecf8186611372565b5001610e4e565b83828051908082018281106001600160401b0382111761036c5781525f8052600a602052805f20815190610f0982611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f4882611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f5260205f20905f5b81811061115d5750505081610fc491038261133a565b835194610fd0866112e9565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b81811061113b575050505192601f198582030160a0860152602080855192838152019401905f5b8181106110d5575050505160c08401905f915b6002831061108f57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff1682860152879650600190930192919091019060600161107f565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a0909601959092019160010161106c565b82516001600160a01b0316875288975060209687019690920191600101611045565b8254845260209093019260019283019201610fae565b60209083516111818161131f565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e43565b8454835260019485019486945060209093019201610e03565b60209084516111cd81611304565b5f81525f838201525f868201528185015201610dde565b34610131575f366003190112610131575f546001600160a01b031633141580611214575b61053a5761065d61166c565b506001546001600160a01b0316331415611208565b34610131575f366003190112610131576002546001600160a01b031633036106af5761065d336115ed565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106112ca5750505090565b82516001600160a01b03168452602093840193909201916001016112bd565b60c081019081106001600160401b0382111761036c57604052565b606081019081106001600160401b0382111761036c57604052565b60a081019081106001600160401b0382111761036c57604052565b90601f801991011681019081106001600160401b0382111761036c57604052565b6001600160401b03811161036c5760051b60200190565b80518210156102435760209160051b010190565b600281101561139d575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114715760015460a01c60ff166041840481811061145c5750505f905f915b8483106113e2575050505050565b6041830180841161069b5785106101315761140e90611405604185870185611aad565b90939193611ae1565b6001600160a01b0382811691168111156103eb57805f52600460205260ff60405f2054161561144a5750916041810180911161069b57916113d4565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161036c576040516114ac601f8301601f19166020018261133a565b809382825282116101315781815f9384602080950137010152565b91906114d283611386565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561139d57604295604086015260018060a01b03166060850152608084015260a083015260a0825261153a60c08361133a565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115cc60c08261133a565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561165d576001546001600160a01b03168114610380575f80546001600160a01b0319168217905561162761166c565b61162f6117ef565b611637611834565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106117155750506116cc9250038361133a565b5f5b825181101561171057806116ed6116e760019386611372565b51611a47565b506116f88185611372565b515f516020611e255f395f51905f525f80a2016116ce565b509050565b84548352600194850194879450602090930192016116b7565b600281101561139d57801580611779575b6117665760011480611752575b61099a57565b505f546001600160a01b031633141561174c565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561173f565b63ffffffff7f000000000000000000000000000000000000000000000000000000000000000016420180421161069b576001600160401b0381116117d8576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118005f611386565b541615611832576118105f611386565b80546001600160a01b03191690555f5f516020611e055f395f51905f528180a2565b565b61183e6001611386565b546001600160a01b031615611832576118576001611386565b80546001600160a01b031916905560015f516020611e055f395f51905f525f80a2565b6001600160a01b0361188b82611386565b5416156118c55761189b81611386565b80546001600160a01b0319169055600281101561139d575f516020611e055f395f51905f525f80a2565b50565b5f546001600160a01b03928316949392168403611921576118ea9293506119d5565b6118fb6118f682611a47565b611a05565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561165d575f546001600160a01b0316811480156119bf575b80156119aa575b61038057600180546001600160a01b0319168217905561197c6117ef565b611984611834565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f2054151561195e565b50805f52600460205260ff60405f205416611957565b604080516001600160a01b03909216602083019081528282019390935281526119ff60608261133a565b51902090565b804210611a355762127500810180911161069b57804211611a235750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611a5182611d39565b15611a8557815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611ad757611ad09250602081013591604082359201355f1a90611bfc565b9192909190565b50505f9160029190565b600481101561139d5780611af3575050565b60018103611b0a5763f645eedf60e01b5f5260045ffd5b60028103611b25575063fce698f760e01b5f5260045260245ffd5b600314611b2f5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611ba757600554600160401b81101561036c57611b90611b7a8260018594016005556005611a98565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611ba757600754600160401b81101561036c57611be5611b7a8260018594016007556007611a98565b9055600754905f52600860205260405f2055600190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611c69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610945575f516001600160a01b03811615611c5f57905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611d33575f19810181811161069b576005545f1981019190821161069b57818103611cfb575b5050506005548015611ce7575f1901611cc4816005611a98565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611d1d611d0c611b7a936005611a98565b90549060031b1c9283926005611a98565b90555f52600660205260405f20555f8080611caa565b50505f90565b5f818152600860205260409020548015611d33575f19810181811161069b576007545f1981019190821161069b57818103611dac575b5050506007548015611ce7575f1901611d89816007611a98565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611dce611dbd611b7a936007611a98565b90549060031b1c9283926007611a98565b90555f52600860205260405f20555f8080611d6f56fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfbbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb707b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
}

// Minter is an auto generated Go binding around an Ethereum contract.
type Minter struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Minter) GetABI() abi.ABI {
	return c.abi
}

// NewMinter creates a new instance of Minter.
func NewMinter() *Minter {
	parsed, err := MinterMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Minter{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Minter) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,address,uint48[3],uint32[3],uint8,uint32,bool,(uint64,uint64,uint32),(uint48,uint64[3],address),(address,address,address[],address[],uint8,uint32)) config, string name, string symbol) returns()
func (minter *Minter) PackConstructor(config Config, name string, symbol string) []byte {
	enc, err := minter.abi.Pack("", config, name, symbol)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) PackAllowance() []byte {
	enc, err := minter.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) TryPackAllowance() ([]byte, error) {
	return minter.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := minter.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) PackBurn(order IMinterBurn) []byte {
	enc, err := minter.abi.Pack("burn", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) TryPackBurn(order IMinterBurn) ([]byte, error) {
	return minter.abi.Pack("burn", order)
}

// PackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x956555c7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) PackBurnDigest(order IMinterBurn, authorization Authorization) []byte {
	enc, err := minter.abi.Pack("burnDigest", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x956555c7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) TryPackBurnDigest(order IMinterBurn, authorization Authorization) ([]byte, error) {
	return minter.abi.Pack("burnDigest", order, authorization)
}

// UnpackBurnDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x956555c7.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) UnpackBurnDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("burnDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe6f2991f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnFor((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) payable returns()
func (minter *Minter) PackBurnFor(order IMinterBurn, authorization Authorization) []byte {
	enc, err := minter.abi.Pack("burnFor", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe6f2991f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnFor((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) payable returns()
func (minter *Minter) TryPackBurnFor(order IMinterBurn, authorization Authorization) ([]byte, error) {
	return minter.abi.Pack("burnFor", order, authorization)
}

// PackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0fefa5ea.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders, bytes32 sequence) payable returns()
func (minter *Minter) PackBurnMany(orders []IMinterBurn, sequence [32]byte) []byte {
	enc, err := minter.abi.Pack("burnMany", orders, sequence)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0fefa5ea.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders, bytes32 sequence) payable returns()
func (minter *Minter) TryPackBurnMany(orders []IMinterBurn, sequence [32]byte) ([]byte, error) {
	return minter.abi.Pack("burnMany", orders, sequence)
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := minter.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return minter.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function close(address newSuccessor) returns()
func (minter *Minter) PackClose(newSuccessor common.Address) []byte {
	enc, err := minter.abi.Pack("close", newSuccessor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function close(address newSuccessor) returns()
func (minter *Minter) TryPackClose(newSuccessor common.Address) ([]byte, error) {
	return minter.abi.Pack("close", newSuccessor)
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) PackCursors() []byte {
	enc, err := minter.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) TryPackCursors() ([]byte, error) {
	return minter.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) UnpackCursors(data []byte) ([3]Tally, error) {
	out, err := minter.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := minter.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return minter.abi.Pack("deliver", attestations, runs)
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) PackEpoch() []byte {
	enc, err := minter.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) TryPackEpoch() ([]byte, error) {
	return minter.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) UnpackEpoch(data []byte) (uint64, error) {
	out, err := minter.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) PackFeeFor(amount *big.Int) []byte {
	enc, err := minter.abi.Pack("feeFor", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) TryPackFeeFor(amount *big.Int) ([]byte, error) {
	return minter.abi.Pack("feeFor", amount)
}

// UnpackFeeFor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xad6f49a3.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) UnpackFeeFor(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("feeFor", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) PackGovernance() []byte {
	enc, err := minter.abi.Pack("governance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) TryPackGovernance() ([]byte, error) {
	return minter.abi.Pack("governance")
}

// UnpackGovernance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5aa6e675.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) UnpackGovernance(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("governance", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handOver(bytes endorsements) returns()
func (minter *Minter) PackHandOver(endorsements []byte) []byte {
	enc, err := minter.abi.Pack("handOver", endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handOver(bytes endorsements) returns()
func (minter *Minter) TryPackHandOver(endorsements []byte) ([]byte, error) {
	return minter.abi.Pack("handOver", endorsements)
}

// PackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) PackHandoverDigest() []byte {
	enc, err := minter.abi.Pack("handoverDigest")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) TryPackHandoverDigest() ([]byte, error) {
	return minter.abi.Pack("handoverDigest")
}

// UnpackHandoverDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x223b4b0f.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) UnpackHandoverDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("handoverDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) PackHourlySpending() []byte {
	enc, err := minter.abi.Pack("hourlySpending")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) TryPackHourlySpending() ([]byte, error) {
	return minter.abi.Pack("hourlySpending")
}

// UnpackHourlySpending is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x022c8cab.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) UnpackHourlySpending(data []byte) ([25]*big.Int, error) {
	out, err := minter.abi.Unpack("hourlySpending", data)
	if err != nil {
		return *new([25]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([25]*big.Int)).(*[25]*big.Int)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) PackLowerCaps(limits CapLimits) []byte {
	enc, err := minter.abi.Pack("lowerCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) TryPackLowerCaps(limits CapLimits) ([]byte, error) {
	return minter.abi.Pack("lowerCaps", limits)
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) PackOutbox() []byte {
	enc, err := minter.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) TryPackOutbox() ([]byte, error) {
	return minter.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := minter.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (minter *Minter) PackPause() []byte {
	enc, err := minter.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (minter *Minter) TryPackPause() ([]byte, error) {
	return minter.abi.Pack("pause")
}

// PackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (minter *Minter) PackPauseUnlessResumed(resumedAt uint64) []byte {
	enc, err := minter.abi.Pack("pauseUnlessResumed", resumedAt)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (minter *Minter) TryPackPauseUnlessResumed(resumedAt uint64) ([]byte, error) {
	return minter.abi.Pack("pauseUnlessResumed", resumedAt)
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) PackPaused() []byte {
	enc, err := minter.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) TryPackPaused() ([]byte, error) {
	return minter.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) UnpackPaused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) PackPhase() []byte {
	enc, err := minter.abi.Pack("phase")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) TryPackPhase() ([]byte, error) {
	return minter.abi.Pack("phase")
}

// UnpackPhase is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb1c9fe6e.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) UnpackPhase(data []byte) (uint8, error) {
	out, err := minter.abi.Unpack("phase", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) PackPredecessor() []byte {
	enc, err := minter.abi.Pack("predecessor")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) TryPackPredecessor() ([]byte, error) {
	return minter.abi.Pack("predecessor")
}

// UnpackPredecessor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb719d032.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) UnpackPredecessor(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("predecessor", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function references() view returns(address)
func (minter *Minter) PackReferences() []byte {
	enc, err := minter.abi.Pack("references")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function references() view returns(address)
func (minter *Minter) TryPackReferences() ([]byte, error) {
	return minter.abi.Pack("references")
}

// UnpackReferences is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6d8a3fd9.
//
// Solidity: function references() view returns(address)
func (minter *Minter) UnpackReferences(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("references", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) PackRefused(recipient common.Address) []byte {
	enc, err := minter.abi.Pack("refused", recipient)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) TryPackRefused(recipient common.Address) ([]byte, error) {
	return minter.abi.Pack("refused", recipient)
}

// UnpackRefused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe01940f3.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) UnpackRefused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("refused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) PackRemote() []byte {
	enc, err := minter.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) TryPackRemote() ([]byte, error) {
	return minter.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) UnpackRemote(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) PackRemoteChainId() []byte {
	enc, err := minter.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) TryPackRemoteChainId() ([]byte, error) {
	return minter.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) PackRemoteToken() []byte {
	enc, err := minter.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) TryPackRemoteToken() ([]byte, error) {
	return minter.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8507be95.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan) returns()
func (minter *Minter) PackRepair(plan IInboxRepair) []byte {
	enc, err := minter.abi.Pack("repair", plan)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8507be95.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan) returns()
func (minter *Minter) TryPackRepair(plan IInboxRepair) ([]byte, error) {
	return minter.abi.Pack("repair", plan)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId) returns()
func (minter *Minter) PackResume(pauseId uint64) []byte {
	enc, err := minter.abi.Pack("resume", pauseId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId) returns()
func (minter *Minter) TryPackResume(pauseId uint64) ([]byte, error) {
	return minter.abi.Pack("resume", pauseId)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) PackSetCaps(limits CapLimits) []byte {
	enc, err := minter.abi.Pack("setCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) TryPackSetCaps(limits CapLimits) ([]byte, error) {
	return minter.abi.Pack("setCaps", limits)
}

// PackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (minter *Minter) PackSetCheckpointSize(size uint32) []byte {
	enc, err := minter.abi.Pack("setCheckpointSize", size)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (minter *Minter) TryPackSetCheckpointSize(size uint32) ([]byte, error) {
	return minter.abi.Pack("setCheckpointSize", size)
}

// PackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (minter *Minter) PackSetConfirmations(newConfirmations [3]uint32) []byte {
	enc, err := minter.abi.Pack("setConfirmations", newConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (minter *Minter) TryPackSetConfirmations(newConfirmations [3]uint32) ([]byte, error) {
	return minter.abi.Pack("setConfirmations", newConfirmations)
}

// PackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) PackSetRefused(recipient common.Address, isRefused bool) []byte {
	enc, err := minter.abi.Pack("setRefused", recipient, isRefused)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) TryPackSetRefused(recipient common.Address, isRefused bool) ([]byte, error) {
	return minter.abi.Pack("setRefused", recipient, isRefused)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (minter *Minter) PackSetTerms(newTerms Terms) []byte {
	enc, err := minter.abi.Pack("setTerms", newTerms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (minter *Minter) TryPackSetTerms(newTerms Terms) ([]byte, error) {
	return minter.abi.Pack("setTerms", newTerms)
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) PackStatus() []byte {
	enc, err := minter.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) TryPackStatus() ([]byte, error) {
	return minter.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) UnpackStatus(data []byte) (IEndpointStatus, error) {
	out, err := minter.abi.Unpack("status", data)
	if err != nil {
		return *new(IEndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IEndpointStatus)).(*IEndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) PackSweepFees() []byte {
	enc, err := minter.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) TryPackSweepFees() ([]byte, error) {
	return minter.abi.Pack("sweepFees")
}

// PackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (minter *Minter) PackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) []byte {
	enc, err := minter.abi.Pack("takeOver", hourlySpent, burstSpent)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (minter *Minter) TryPackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) ([]byte, error) {
	return minter.abi.Pack("takeOver", hourlySpent, burstSpent)
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (minter *Minter) PackToken() []byte {
	enc, err := minter.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (minter *Minter) TryPackToken() ([]byte, error) {
	return minter.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (minter *Minter) UnpackToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) PackVoidWords(lane uint8, index uint64, count *big.Int) []byte {
	enc, err := minter.abi.Pack("voidWords", lane, index, count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) TryPackVoidWords(lane uint8, index uint64, count *big.Int) ([]byte, error) {
	return minter.abi.Pack("voidWords", lane, index, count)
}

// UnpackVoidWords is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7684e95a.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) UnpackVoidWords(data []byte) ([]*big.Int, error) {
	out, err := minter.abi.Unpack("voidWords", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// MinterCapsSet represents a CapsSet event raised by the Minter contract.
type MinterCapsSet struct {
	Limits CapLimits
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (MinterCapsSet) ContractEventName() string {
	return MinterCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet((uint64,uint64,uint32) limits)
func (minter *Minter) UnpackCapsSetEvent(log *types.Log) (*MinterCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCapsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterCheckpointSizeSet represents a CheckpointSizeSet event raised by the Minter contract.
type MinterCheckpointSizeSet struct {
	Size uint32
	Raw  *types.Log // Blockchain specific contextual infos
}

const MinterCheckpointSizeSetEventName = "CheckpointSizeSet"

// ContractEventName returns the user-defined event name.
func (MinterCheckpointSizeSet) ContractEventName() string {
	return MinterCheckpointSizeSetEventName
}

// UnpackCheckpointSizeSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CheckpointSizeSet(uint32 size)
func (minter *Minter) UnpackCheckpointSizeSetEvent(log *types.Log) (*MinterCheckpointSizeSet, error) {
	event := "CheckpointSizeSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCheckpointSizeSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterClosed represents a Closed event raised by the Minter contract.
type MinterClosed struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterClosedEventName = "Closed"

// ContractEventName returns the user-defined event name.
func (MinterClosed) ContractEventName() string {
	return MinterClosedEventName
}

// UnpackClosedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Closed(address indexed successor)
func (minter *Minter) UnpackClosedEvent(log *types.Log) (*MinterClosed, error) {
	event := "Closed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterClosed)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterConfirmationsSet represents a ConfirmationsSet event raised by the Minter contract.
type MinterConfirmationsSet struct {
	Confirmations [3]uint32
	Raw           *types.Log // Blockchain specific contextual infos
}

const MinterConfirmationsSetEventName = "ConfirmationsSet"

// ContractEventName returns the user-defined event name.
func (MinterConfirmationsSet) ContractEventName() string {
	return MinterConfirmationsSetEventName
}

// UnpackConfirmationsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ConfirmationsSet(uint32[3] confirmations)
func (minter *Minter) UnpackConfirmationsSetEvent(log *types.Log) (*MinterConfirmationsSet, error) {
	event := "ConfirmationsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterConfirmationsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterDelivered represents a Delivered event raised by the Minter contract.
type MinterDelivered struct {
	Lane       uint8
	Chunk      uint64
	Previous   Tally
	Uncredited *big.Int
	Entries    []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const MinterDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (MinterDelivered) ContractEventName() string {
	return MinterDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 indexed chunk, (uint64,uint128,uint64,bytes32) previous, uint256 uncredited, bytes entries)
func (minter *Minter) UnpackDeliveredEvent(log *types.Log) (*MinterDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterDelivered)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterHandedOver represents a HandedOver event raised by the Minter contract.
type MinterHandedOver struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterHandedOverEventName = "HandedOver"

// ContractEventName returns the user-defined event name.
func (MinterHandedOver) ContractEventName() string {
	return MinterHandedOverEventName
}

// UnpackHandedOverEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event HandedOver(address indexed successor)
func (minter *Minter) UnpackHandedOverEvent(log *types.Log) (*MinterHandedOver, error) {
	event := "HandedOver"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterHandedOver)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterPaused represents a Paused event raised by the Minter contract.
type MinterPaused struct {
	By  common.Address
	Id  uint64
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (MinterPaused) ContractEventName() string {
	return MinterPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by, uint64 id)
func (minter *Minter) UnpackPausedEvent(log *types.Log) (*MinterPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterPaused)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterQueued represents a Queued event raised by the Minter contract.
type MinterQueued struct {
	Lane     uint8
	Chunk    uint64
	Sender   common.Address
	Previous Tally
	Records  []byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const MinterQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (MinterQueued) ContractEventName() string {
	return MinterQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64,uint128,uint64,bytes32) previous, bytes records)
func (minter *Minter) UnpackQueuedEvent(log *types.Log) (*MinterQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterQueued)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRefusalSet represents a RefusalSet event raised by the Minter contract.
type MinterRefusalSet struct {
	Recipient common.Address
	Refused   bool
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterRefusalSetEventName = "RefusalSet"

// ContractEventName returns the user-defined event name.
func (MinterRefusalSet) ContractEventName() string {
	return MinterRefusalSetEventName
}

// UnpackRefusalSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RefusalSet(address indexed recipient, bool refused)
func (minter *Minter) UnpackRefusalSetEvent(log *types.Log) (*MinterRefusalSet, error) {
	event := "RefusalSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRefusalSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRepaired represents a Repaired event raised by the Minter contract.
type MinterRepaired struct {
	Epoch            uint64
	Previous         [3]Tally
	PreviousRepairAt uint64
	Call             []byte
	Raw              *types.Log // Blockchain specific contextual infos
}

const MinterRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (MinterRepaired) ContractEventName() string {
	return MinterRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,uint128,uint64,bytes32)[3] previous, uint64 previousRepairAt, bytes call)
func (minter *Minter) UnpackRepairedEvent(log *types.Log) (*MinterRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRepaired)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterResumed represents a Resumed event raised by the Minter contract.
type MinterResumed struct {
	Previous IControlsPause
	Raw      *types.Log // Blockchain specific contextual infos
}

const MinterResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (MinterResumed) ContractEventName() string {
	return MinterResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed((uint64,uint64,uint64) previous)
func (minter *Minter) UnpackResumedEvent(log *types.Log) (*MinterResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterResumed)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterSkipped represents a Skipped event raised by the Minter contract.
type MinterSkipped struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Reason uint8
	Refund uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterSkippedEventName = "Skipped"

// ContractEventName returns the user-defined event name.
func (MinterSkipped) ContractEventName() string {
	return MinterSkippedEventName
}

// UnpackSkippedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, uint8 reason, uint64 refund)
func (minter *Minter) UnpackSkippedEvent(log *types.Log) (*MinterSkipped, error) {
	event := "Skipped"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterSkipped)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterTermsSet represents a TermsSet event raised by the Minter contract.
type MinterTermsSet struct {
	Terms Terms
	Raw   *types.Log // Blockchain specific contextual infos
}

const MinterTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (MinterTermsSet) ContractEventName() string {
	return MinterTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet((uint48,uint64[3],address) terms)
func (minter *Minter) UnpackTermsSetEvent(log *types.Log) (*MinterTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterTermsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterVoided represents a Voided event raised by the Minter contract.
type MinterVoided struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (MinterVoided) ContractEventName() string {
	return MinterVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number)
func (minter *Minter) UnpackVoidedEvent(log *types.Log) (*MinterVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterVoided)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (minter *Minter) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], minter.abi.Errors["AlreadyDeliveredInThisBlock"].ID.Bytes()[:4]) {
		return minter.UnpackAlreadyDeliveredInThisBlockError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return minter.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadConfirmations"].ID.Bytes()[:4]) {
		return minter.UnpackBadConfirmationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadFeeRecipient"].ID.Bytes()[:4]) {
		return minter.UnpackBadFeeRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadLaneLimits"].ID.Bytes()[:4]) {
		return minter.UnpackBadLaneLimitsError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return minter.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return minter.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return minter.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ConfirmationsChangedRecently"].ID.Bytes()[:4]) {
		return minter.UnpackConfirmationsChangedRecentlyError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return minter.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return minter.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return minter.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return minter.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return minter.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return minter.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return minter.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotASuccessor"].ID.Bytes()[:4]) {
		return minter.UnpackNotASuccessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return minter.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return minter.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return minter.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotPredecessor"].ID.Bytes()[:4]) {
		return minter.UnpackNotPredecessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return minter.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return minter.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ResumedSince"].ID.Bytes()[:4]) {
		return minter.UnpackResumedSinceError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return minter.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return minter.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongChain"].ID.Bytes()[:4]) {
		return minter.UnpackWrongChainError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return minter.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongPause"].ID.Bytes()[:4]) {
		return minter.UnpackWrongPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongPhase"].ID.Bytes()[:4]) {
		return minter.UnpackWrongPhaseError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return minter.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroRefillTime"].ID.Bytes()[:4]) {
		return minter.UnpackZeroRefillTimeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// MinterAlreadyDeliveredInThisBlock represents a AlreadyDeliveredInThisBlock error raised by the Minter contract.
type MinterAlreadyDeliveredInThisBlock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func MinterAlreadyDeliveredInThisBlockErrorID() common.Hash {
	return common.HexToHash("0x97ede04a4d7b35e1819e8f0cc7f045ec80e0ae2566026e053f3fbeb623b4a10e")
}

// UnpackAlreadyDeliveredInThisBlockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func (minter *Minter) UnpackAlreadyDeliveredInThisBlockError(raw []byte) (*MinterAlreadyDeliveredInThisBlock, error) {
	out := new(MinterAlreadyDeliveredInThisBlock)
	if err := minter.abi.UnpackIntoInterface(out, "AlreadyDeliveredInThisBlock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterAmountOutOfRange represents a AmountOutOfRange error raised by the Minter contract.
type MinterAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func MinterAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (minter *Minter) UnpackAmountOutOfRangeError(raw []byte) (*MinterAmountOutOfRange, error) {
	out := new(MinterAmountOutOfRange)
	if err := minter.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadConfirmations represents a BadConfirmations error raised by the Minter contract.
type MinterBadConfirmations struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadConfirmations()
func MinterBadConfirmationsErrorID() common.Hash {
	return common.HexToHash("0x409c8aace68daa6b20973301176f67112d4f3d44b59634b5ff955c798cc620bf")
}

// UnpackBadConfirmationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadConfirmations()
func (minter *Minter) UnpackBadConfirmationsError(raw []byte) (*MinterBadConfirmations, error) {
	out := new(MinterBadConfirmations)
	if err := minter.abi.UnpackIntoInterface(out, "BadConfirmations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadFeeRecipient represents a BadFeeRecipient error raised by the Minter contract.
type MinterBadFeeRecipient struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadFeeRecipient()
func MinterBadFeeRecipientErrorID() common.Hash {
	return common.HexToHash("0x96fbf843f1a2ff2f8ab0fae5dbf8a9f8171055160bc1b4aa6bf580eb3bd66934")
}

// UnpackBadFeeRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadFeeRecipient()
func (minter *Minter) UnpackBadFeeRecipientError(raw []byte) (*MinterBadFeeRecipient, error) {
	out := new(MinterBadFeeRecipient)
	if err := minter.abi.UnpackIntoInterface(out, "BadFeeRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadLaneLimits represents a BadLaneLimits error raised by the Minter contract.
type MinterBadLaneLimits struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadLaneLimits()
func MinterBadLaneLimitsErrorID() common.Hash {
	return common.HexToHash("0x265d3561e30015e9d0a55c7db95289539d193d3422b45619f64ae1e37b32c1cc")
}

// UnpackBadLaneLimitsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadLaneLimits()
func (minter *Minter) UnpackBadLaneLimitsError(raw []byte) (*MinterBadLaneLimits, error) {
	out := new(MinterBadLaneLimits)
	if err := minter.abi.UnpackIntoInterface(out, "BadLaneLimits", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRecipient represents a BadRecipient error raised by the Minter contract.
type MinterBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func MinterBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (minter *Minter) UnpackBadRecipientError(raw []byte) (*MinterBadRecipient, error) {
	out := new(MinterBadRecipient)
	if err := minter.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRoute represents a BadRoute error raised by the Minter contract.
type MinterBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func MinterBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (minter *Minter) UnpackBadRouteError(raw []byte) (*MinterBadRoute, error) {
	out := new(MinterBadRoute)
	if err := minter.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgeNotPaused represents a BridgeNotPaused error raised by the Minter contract.
type MinterBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func MinterBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (minter *Minter) UnpackBridgeNotPausedError(raw []byte) (*MinterBridgeNotPaused, error) {
	out := new(MinterBridgeNotPaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgePaused represents a BridgePaused error raised by the Minter contract.
type MinterBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func MinterBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (minter *Minter) UnpackBridgePausedError(raw []byte) (*MinterBridgePaused, error) {
	out := new(MinterBridgePaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterCapTooLow represents a CapTooLow error raised by the Minter contract.
type MinterCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func MinterCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (minter *Minter) UnpackCapTooLowError(raw []byte) (*MinterCapTooLow, error) {
	out := new(MinterCapTooLow)
	if err := minter.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterConfirmationsChangedRecently represents a ConfirmationsChangedRecently error raised by the Minter contract.
type MinterConfirmationsChangedRecently struct {
	ChangedAt uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func MinterConfirmationsChangedRecentlyErrorID() common.Hash {
	return common.HexToHash("0x8afe81c8deb47e3056e71bc858512bee57564a35dd585193e693a781b6fafe50")
}

// UnpackConfirmationsChangedRecentlyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func (minter *Minter) UnpackConfirmationsChangedRecentlyError(raw []byte) (*MinterConfirmationsChangedRecently, error) {
	out := new(MinterConfirmationsChangedRecently)
	if err := minter.abi.UnpackIntoInterface(out, "ConfirmationsChangedRecently", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Minter contract.
type MinterEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func MinterEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (minter *Minter) UnpackEntryDoesNotFitLaneError(raw []byte) (*MinterEntryDoesNotFitLane, error) {
	out := new(MinterEntryDoesNotFitLane)
	if err := minter.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterFailedCall represents a FailedCall error raised by the Minter contract.
type MinterFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func MinterFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (minter *Minter) UnpackFailedCallError(raw []byte) (*MinterFailedCall, error) {
	out := new(MinterFailedCall)
	if err := minter.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterHashMismatch represents a HashMismatch error raised by the Minter contract.
type MinterHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func MinterHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (minter *Minter) UnpackHashMismatchError(raw []byte) (*MinterHashMismatch, error) {
	out := new(MinterHashMismatch)
	if err := minter.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterInsufficientBalance represents a InsufficientBalance error raised by the Minter contract.
type MinterInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func MinterInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (minter *Minter) UnpackInsufficientBalanceError(raw []byte) (*MinterInsufficientBalance, error) {
	out := new(MinterInsufficientBalance)
	if err := minter.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterLaneLeftShort represents a LaneLeftShort error raised by the Minter contract.
type MinterLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func MinterLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (minter *Minter) UnpackLaneLeftShortError(raw []byte) (*MinterLaneLeftShort, error) {
	out := new(MinterLaneLeftShort)
	if err := minter.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMalformedEntries represents a MalformedEntries error raised by the Minter contract.
type MinterMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func MinterMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (minter *Minter) UnpackMalformedEntriesError(raw []byte) (*MinterMalformedEntries, error) {
	out := new(MinterMalformedEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMissingEntries represents a MissingEntries error raised by the Minter contract.
type MinterMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func MinterMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (minter *Minter) UnpackMissingEntriesError(raw []byte) (*MinterMissingEntries, error) {
	out := new(MinterMissingEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoAttestation represents a NoAttestation error raised by the Minter contract.
type MinterNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func MinterNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (minter *Minter) UnpackNoAttestationError(raw []byte) (*MinterNoAttestation, error) {
	out := new(MinterNoAttestation)
	if err := minter.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoTransfers represents a NoTransfers error raised by the Minter contract.
type MinterNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func MinterNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (minter *Minter) UnpackNoTransfersError(raw []byte) (*MinterNoTransfers, error) {
	out := new(MinterNoTransfers)
	if err := minter.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotASuccessor represents a NotASuccessor error raised by the Minter contract.
type MinterNotASuccessor struct {
	Candidate common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASuccessor(address candidate)
func MinterNotASuccessorErrorID() common.Hash {
	return common.HexToHash("0x14c2cbd54db957adf4817a6d84de53dfffe82768f17144f0d56a47794c145cac")
}

// UnpackNotASuccessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASuccessor(address candidate)
func (minter *Minter) UnpackNotASuccessorError(raw []byte) (*MinterNotASuccessor, error) {
	out := new(MinterNotASuccessor)
	if err := minter.abi.UnpackIntoInterface(out, "NotASuccessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotAdmin represents a NotAdmin error raised by the Minter contract.
type MinterNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func MinterNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (minter *Minter) UnpackNotAdminError(raw []byte) (*MinterNotAdmin, error) {
	out := new(MinterNotAdmin)
	if err := minter.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotLower represents a NotLower error raised by the Minter contract.
type MinterNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func MinterNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (minter *Minter) UnpackNotLowerError(raw []byte) (*MinterNotLower, error) {
	out := new(MinterNotLower)
	if err := minter.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotMonitor represents a NotMonitor error raised by the Minter contract.
type MinterNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func MinterNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (minter *Minter) UnpackNotMonitorError(raw []byte) (*MinterNotMonitor, error) {
	out := new(MinterNotMonitor)
	if err := minter.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotPredecessor represents a NotPredecessor error raised by the Minter contract.
type MinterNotPredecessor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotPredecessor(address caller)
func MinterNotPredecessorErrorID() common.Hash {
	return common.HexToHash("0xff0418ed3c0728d8328046006d8d20be276619d9d96897563ea5a99bfb16e5ba")
}

// UnpackNotPredecessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotPredecessor(address caller)
func (minter *Minter) UnpackNotPredecessorError(raw []byte) (*MinterNotPredecessor, error) {
	out := new(MinterNotPredecessor)
	if err := minter.abi.UnpackIntoInterface(out, "NotPredecessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNothingDelivered represents a NothingDelivered error raised by the Minter contract.
type MinterNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func MinterNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (minter *Minter) UnpackNothingDeliveredError(raw []byte) (*MinterNothingDelivered, error) {
	out := new(MinterNothingDelivered)
	if err := minter.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Minter contract.
type MinterReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func MinterReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (minter *Minter) UnpackReentrancyGuardReentrantCallError(raw []byte) (*MinterReentrancyGuardReentrantCall, error) {
	out := new(MinterReentrancyGuardReentrantCall)
	if err := minter.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterResumedSince represents a ResumedSince error raised by the Minter contract.
type MinterResumedSince struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ResumedSince()
func MinterResumedSinceErrorID() common.Hash {
	return common.HexToHash("0xd974b5ebc98f72fe8153390222564d1015655aca1c3bf9c986b4c7c687b565bb")
}

// UnpackResumedSinceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ResumedSince()
func (minter *Minter) UnpackResumedSinceError(raw []byte) (*MinterResumedSince, error) {
	out := new(MinterResumedSince)
	if err := minter.abi.UnpackIntoInterface(out, "ResumedSince", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Minter contract.
type MinterSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func MinterSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (minter *Minter) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*MinterSafeCastOverflowedUintDowncast, error) {
	out := new(MinterSafeCastOverflowedUintDowncast)
	if err := minter.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterStalePlan represents a StalePlan error raised by the Minter contract.
type MinterStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func MinterStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (minter *Minter) UnpackStalePlanError(raw []byte) (*MinterStalePlan, error) {
	out := new(MinterStalePlan)
	if err := minter.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongChain represents a WrongChain error raised by the Minter contract.
type MinterWrongChain struct {
	Given    *big.Int
	Expected *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func MinterWrongChainErrorID() common.Hash {
	return common.HexToHash("0x24497bc308635bccbc06f4997297d2158da178be2267eeead419bfdb19d42d4b")
}

// UnpackWrongChainError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func (minter *Minter) UnpackWrongChainError(raw []byte) (*MinterWrongChain, error) {
	out := new(MinterWrongChain)
	if err := minter.abi.UnpackIntoInterface(out, "WrongChain", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongFee represents a WrongFee error raised by the Minter contract.
type MinterWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func MinterWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (minter *Minter) UnpackWrongFeeError(raw []byte) (*MinterWrongFee, error) {
	out := new(MinterWrongFee)
	if err := minter.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongPause represents a WrongPause error raised by the Minter contract.
type MinterWrongPause struct {
	Named  uint64
	Latest uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func MinterWrongPauseErrorID() common.Hash {
	return common.HexToHash("0xe39ea23a46df01716a1b0906f6575e96c72b88e852933ff845a1a5d3be3d03a0")
}

// UnpackWrongPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func (minter *Minter) UnpackWrongPauseError(raw []byte) (*MinterWrongPause, error) {
	out := new(MinterWrongPause)
	if err := minter.abi.UnpackIntoInterface(out, "WrongPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongPhase represents a WrongPhase error raised by the Minter contract.
type MinterWrongPhase struct {
	Phase uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPhase(uint8 phase)
func MinterWrongPhaseErrorID() common.Hash {
	return common.HexToHash("0x96fe8cdd585d6e16539084786ef0330f221a01706accefe0bc861b9b7c7ccd00")
}

// UnpackWrongPhaseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPhase(uint8 phase)
func (minter *Minter) UnpackWrongPhaseError(raw []byte) (*MinterWrongPhase, error) {
	out := new(MinterWrongPhase)
	if err := minter.abi.UnpackIntoInterface(out, "WrongPhase", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Minter contract.
type MinterZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func MinterZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (minter *Minter) UnpackZeroCheckpointSizeError(raw []byte) (*MinterZeroCheckpointSize, error) {
	out := new(MinterZeroCheckpointSize)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroRefillTime represents a ZeroRefillTime error raised by the Minter contract.
type MinterZeroRefillTime struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroRefillTime()
func MinterZeroRefillTimeErrorID() common.Hash {
	return common.HexToHash("0x8d441a47b61dc6097618283aad6717aacd1766b7c05b6ead65b000745687e9c3")
}

// UnpackZeroRefillTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroRefillTime()
func (minter *Minter) UnpackZeroRefillTimeError(raw []byte) (*MinterZeroRefillTime, error) {
	out := new(MinterZeroRefillTime)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroRefillTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesMetaData contains all meta data concerning the References contract.
var ReferencesMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"endpoint\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"historyOf\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"internalType\":\"structIReferences.History\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"recordBatch\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"sequenceOf\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"setEndpoint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"}],\"name\":\"use\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"usePlainly\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"usedAt\",\"outputs\":[{\"internalType\":\"uint64[]\",\"name\":\"blocks\",\"type\":\"uint64[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"endpoint\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"size\",\"type\":\"uint256\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"indexed\":false,\"internalType\":\"structIReferences.History\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"BatchSent\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"AuthorizationExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"BadAuthorization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"HistoryChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotEndpoint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"ReferenceUsed\",\"type\":\"error\"}]",
	ID:  "fc6374eedb3e20479c748cdecd6c151c75",
	Bin: "0x60a0806040523460455760643b15156080525f80546001600160a01b03191633179055610a51908161004a82396080518181816102660152818161046901526105640152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146107f95780630bb4b6aa146107605780632002e18d146104b357806338871b8a146103495780635e280f1114610322578063c9d71ed6146101ef578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca57610089610824565b5f54906001600160a01b03821633036100b7576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576100e7610824565b6024356001600160401b0381116100ca5761010690369060040161083a565b909161011182610906565b9061011f6040519283610899565b82825261012b83610906565b6020830190601f19013682376001600160a01b03909116905f5b848110156101a257825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018e5760206001938701015201610145565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101cd575050500390f35b82516001600160401b03168452859450602093840193909201916001016101bf565b346100ca5760403660031901126100ca57610208610824565b5f5460243591906001600160a01b031633036100b75760018060a01b031690815f52600260205260405f20825f52600160205260405f20825f526020526001600160401b0360405f20541661030b5780546102f8576001919261028a7f000000000000000000000000000000000000000000000000000000000000000061091d565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526102e8606083610899565b8219915190201691161790555f80f35b82631b4178cb60e31b5f5260045260245ffd5b50906315f7619f60e11b5f5260045260245260445ffd5b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca57610362610824565b6044356001600160401b0381116100ca5761038190369060040161083a565b5f54909291906001600160a01b031633036100b75760018060a01b03821690815f5260026020526103b560405f20936108ba565b602435036104a057604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca57826040916104579360051b80918484013781010301601f198101835282610899565b51902090556001600160401b0361048d7f000000000000000000000000000000000000000000000000000000000000000061091d565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576104cc610824565b6024356001600160401b0381116100ca578036039160806003198401126100ca575f5460443593606435916001600160a01b031633036100b75760048401356001600160a01b038116959093908685036100ca57865f52600260205260405f20875f52600160205260405f20825f526020526001600160401b0360405f205416610749576044870135815403610736576001906105887f000000000000000000000000000000000000000000000000000000000000000061091d565b895f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526105e6606083610899565b82199151902016911617905560248501358042101561072457506001600160a01b0316851415938461062f575b5050505061061d57005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576106738484836109a5565b5060048195929510156107105786901594856106fd575b505083156106a2575b50505090501582808080610613565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161680838080610693565b6001600160a01b0316149350858761068a565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b50866315f7619f60e11b5f5260045260245260445ffd5b346100ca5760203660031901126100ca57610779610824565b5f604080516107878161086a565b828152826020820152015260018060a01b03165f526002602052606060405f206040516107b38161086a565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca57602061081c610817610824565b6108ba565b604051908152f35b600435906001600160a01b03821682036100ca57565b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b606081019081106001600160401b0382111761088557604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761088557604052565b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b03191682840152918152610900606082610899565b51902090565b6001600160401b0381116108855760051b60200190565b156109985760405163a3b1b31d60e01b815260208160048160645afa801561098d575f90610954575b6001600160401b0391501690565b506020813d602011610985575b8161096e60209383610899565b810103126100ca576001600160401b039051610946565b3d9150610961565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036109cf576109c89250602081013591604082359201355f1a906109d9565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610a46579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561098d575f516001600160a01b03811615610a3c57905f905f90565b505f906001905f90565b5050505f916003919056",
}

// References is an auto generated Go binding around an Ethereum contract.
type References struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *References) GetABI() abi.ABI {
	return c.abi
}

// NewReferences creates a new instance of References.
func NewReferences() *References {
	parsed, err := ReferencesMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &References{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *References) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e280f11.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function endpoint() view returns(address)
func (references *References) PackEndpoint() []byte {
	enc, err := references.abi.Pack("endpoint")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e280f11.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function endpoint() view returns(address)
func (references *References) TryPackEndpoint() ([]byte, error) {
	return references.abi.Pack("endpoint")
}

// UnpackEndpoint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5e280f11.
//
// Solidity: function endpoint() view returns(address)
func (references *References) UnpackEndpoint(data []byte) (common.Address, error) {
	out, err := references.abi.Unpack("endpoint", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHistoryOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0bb4b6aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) PackHistoryOf(sender common.Address) []byte {
	enc, err := references.abi.Pack("historyOf", sender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHistoryOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0bb4b6aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) TryPackHistoryOf(sender common.Address) ([]byte, error) {
	return references.abi.Pack("historyOf", sender)
}

// UnpackHistoryOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0bb4b6aa.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) UnpackHistoryOf(data []byte) (IReferencesHistory, error) {
	out, err := references.abi.Unpack("historyOf", data)
	if err != nil {
		return *new(IReferencesHistory), err
	}
	out0 := *abi.ConvertType(out[0], new(IReferencesHistory)).(*IReferencesHistory)
	return out0, nil
}

// PackRecordBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38871b8a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function recordBatch(address sender, bytes32 sequence, bytes32[] refs) returns()
func (references *References) PackRecordBatch(sender common.Address, sequence [32]byte, refs [][32]byte) []byte {
	enc, err := references.abi.Pack("recordBatch", sender, sequence, refs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRecordBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38871b8a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function recordBatch(address sender, bytes32 sequence, bytes32[] refs) returns()
func (references *References) TryPackRecordBatch(sender common.Address, sequence [32]byte, refs [][32]byte) ([]byte, error) {
	return references.abi.Pack("recordBatch", sender, sequence, refs)
}

// PackSequenceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01b573b7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) PackSequenceOf(sender common.Address) []byte {
	enc, err := references.abi.Pack("sequenceOf", sender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSequenceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01b573b7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) TryPackSequenceOf(sender common.Address) ([]byte, error) {
	return references.abi.Pack("sequenceOf", sender)
}

// UnpackSequenceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x01b573b7.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) UnpackSequenceOf(data []byte) ([32]byte, error) {
	out, err := references.abi.Unpack("sequenceOf", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdbbb4155.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setEndpoint(address successor) returns()
func (references *References) PackSetEndpoint(successor common.Address) []byte {
	enc, err := references.abi.Pack("setEndpoint", successor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdbbb4155.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setEndpoint(address successor) returns()
func (references *References) TryPackSetEndpoint(successor common.Address) ([]byte, error) {
	return references.abi.Pack("setEndpoint", successor)
}

// PackUse is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2002e18d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function use(address caller, (address,uint256,bytes32,bytes) authorization, bytes32 ref, bytes32 digest) returns()
func (references *References) PackUse(caller common.Address, authorization Authorization, ref [32]byte, digest [32]byte) []byte {
	enc, err := references.abi.Pack("use", caller, authorization, ref, digest)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUse is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2002e18d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function use(address caller, (address,uint256,bytes32,bytes) authorization, bytes32 ref, bytes32 digest) returns()
func (references *References) TryPackUse(caller common.Address, authorization Authorization, ref [32]byte, digest [32]byte) ([]byte, error) {
	return references.abi.Pack("use", caller, authorization, ref, digest)
}

// PackUsePlainly is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9d71ed6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function usePlainly(address owner, bytes32 ref) returns()
func (references *References) PackUsePlainly(owner common.Address, ref [32]byte) []byte {
	enc, err := references.abi.Pack("usePlainly", owner, ref)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUsePlainly is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9d71ed6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function usePlainly(address owner, bytes32 ref) returns()
func (references *References) TryPackUsePlainly(owner common.Address, ref [32]byte) ([]byte, error) {
	return references.abi.Pack("usePlainly", owner, ref)
}

// PackUsedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4205af1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) PackUsedAt(owner common.Address, refs [][32]byte) []byte {
	enc, err := references.abi.Pack("usedAt", owner, refs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUsedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4205af1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) TryPackUsedAt(owner common.Address, refs [][32]byte) ([]byte, error) {
	return references.abi.Pack("usedAt", owner, refs)
}

// UnpackUsedAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd4205af1.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) UnpackUsedAt(data []byte) ([]uint64, error) {
	out, err := references.abi.Unpack("usedAt", data)
	if err != nil {
		return *new([]uint64), err
	}
	out0 := *abi.ConvertType(out[0], new([]uint64)).(*[]uint64)
	return out0, nil
}

// ReferencesBatchSent represents a BatchSent event raised by the References contract.
type ReferencesBatchSent struct {
	Sender   common.Address
	Endpoint common.Address
	Size     *big.Int
	Previous IReferencesHistory
	Raw      *types.Log // Blockchain specific contextual infos
}

const ReferencesBatchSentEventName = "BatchSent"

// ContractEventName returns the user-defined event name.
func (ReferencesBatchSent) ContractEventName() string {
	return ReferencesBatchSentEventName
}

// UnpackBatchSentEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event BatchSent(address indexed sender, address endpoint, uint256 size, (bytes32,uint64,bytes24) previous)
func (references *References) UnpackBatchSentEvent(log *types.Log) (*ReferencesBatchSent, error) {
	event := "BatchSent"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != references.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(ReferencesBatchSent)
	if len(log.Data) > 0 {
		if err := references.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range references.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (references *References) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], references.abi.Errors["AuthorizationExpired"].ID.Bytes()[:4]) {
		return references.UnpackAuthorizationExpiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["BadAuthorization"].ID.Bytes()[:4]) {
		return references.UnpackBadAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["HistoryChanged"].ID.Bytes()[:4]) {
		return references.UnpackHistoryChangedError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["NotEndpoint"].ID.Bytes()[:4]) {
		return references.UnpackNotEndpointError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["ReferenceUsed"].ID.Bytes()[:4]) {
		return references.UnpackReferenceUsedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// ReferencesAuthorizationExpired represents a AuthorizationExpired error raised by the References contract.
type ReferencesAuthorizationExpired struct {
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func ReferencesAuthorizationExpiredErrorID() common.Hash {
	return common.HexToHash("0x3d91b05fdcd2d1cf4f2afc5066ced64e8f51b3c6231d2520419fdf3611015311")
}

// UnpackAuthorizationExpiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func (references *References) UnpackAuthorizationExpiredError(raw []byte) (*ReferencesAuthorizationExpired, error) {
	out := new(ReferencesAuthorizationExpired)
	if err := references.abi.UnpackIntoInterface(out, "AuthorizationExpired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesBadAuthorization represents a BadAuthorization error raised by the References contract.
type ReferencesBadAuthorization struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadAuthorization(address owner)
func ReferencesBadAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x9a02837a507e23bc84197068d73a8c683b9caa4eea43822deb820abb555a6d63")
}

// UnpackBadAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadAuthorization(address owner)
func (references *References) UnpackBadAuthorizationError(raw []byte) (*ReferencesBadAuthorization, error) {
	out := new(ReferencesBadAuthorization)
	if err := references.abi.UnpackIntoInterface(out, "BadAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesHistoryChanged represents a HistoryChanged error raised by the References contract.
type ReferencesHistoryChanged struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HistoryChanged(address sender)
func ReferencesHistoryChangedErrorID() common.Hash {
	return common.HexToHash("0xda0bc6583ae02ee4b38f34ab0723527dfc432f8b7fe630c17c3716e98e2eb491")
}

// UnpackHistoryChangedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HistoryChanged(address sender)
func (references *References) UnpackHistoryChangedError(raw []byte) (*ReferencesHistoryChanged, error) {
	out := new(ReferencesHistoryChanged)
	if err := references.abi.UnpackIntoInterface(out, "HistoryChanged", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesNotEndpoint represents a NotEndpoint error raised by the References contract.
type ReferencesNotEndpoint struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotEndpoint(address caller)
func ReferencesNotEndpointErrorID() common.Hash {
	return common.HexToHash("0x39e7e94b38a36a5044e186a9a286792732aec28369b4269c21a27d70a6f7d675")
}

// UnpackNotEndpointError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotEndpoint(address caller)
func (references *References) UnpackNotEndpointError(raw []byte) (*ReferencesNotEndpoint, error) {
	out := new(ReferencesNotEndpoint)
	if err := references.abi.UnpackIntoInterface(out, "NotEndpoint", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesReferenceUsed represents a ReferenceUsed error raised by the References contract.
type ReferencesReferenceUsed struct {
	Owner common.Address
	Ref   [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReferenceUsed(address owner, bytes32 ref)
func ReferencesReferenceUsedErrorID() common.Hash {
	return common.HexToHash("0x2beec33ea5e75c4f6e85b20e3c5e37978808bfd9c0398909e3e617f9ffa14074")
}

// UnpackReferenceUsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReferenceUsed(address owner, bytes32 ref)
func (references *References) UnpackReferenceUsedError(raw []byte) (*ReferencesReferenceUsed, error) {
	out := new(ReferencesReferenceUsed)
	if err := references.abi.UnpackIntoInterface(out, "ReferenceUsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMetaData contains all meta data concerning the Vault contract.
var VaultMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"address\",\"name\":\"dollar\",\"type\":\"address\"},{\"internalType\":\"uint32\",\"name\":\"payoutGas\",\"type\":\"uint32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"backing\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"debtOf\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"amount\",\"type\":\"uint128\"},{\"internalType\":\"uint56\",\"name\":\"payments\",\"type\":\"uint56\"},{\"internalType\":\"uint64\",\"name\":\"paidAt\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"depositDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes\",\"name\":\"tokenSignature\",\"type\":\"bytes\"}],\"name\":\"depositFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"depositMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"owed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"payDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutRules\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"internalType\":\"structIVault.Debt[]\",\"name\":\"forgedDebts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint256\",\"name\":\"neededBacking\",\"type\":\"uint256\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"setPayoutRules\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalOwed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"remaining\",\"type\":\"uint128\"},{\"indexed\":false,\"internalType\":\"uint56\",\"name\":\"payment\",\"type\":\"uint56\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousPaidAt\",\"type\":\"uint64\"}],\"name\":\"DebtPaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"DebtVoided\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Parked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"PayoutRulesSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"CapsSpent\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"LifetimeTooShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"NothingOwed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"PayoutGasTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"TooLittleBacking\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooLittleGas\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultCannotPay\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"received\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"asked\",\"type\":\"uint256\"}],\"name\":\"WrongAmountReceived\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "152a83ec69a144b8093a173ad8d9e57938",
	Bin: "0x6102608060405234610d405761a252803803809161001d8285610e5d565b8339810190606081830312610d405780516001600160401b038111610d40578101808303916102c08312610d405760405161018081016001600160401b03811182821017610a79576040528251815261007860208401610e80565b6020820190815261008b60408501610e80565b956040830196875261009f60608601610e80565b956060840196875281609f87011215610d40576040519660606100c2818a610e5d565b60e088019089858311610d405760808a01905b838210610e2a57505060808701998a528460ff8a011215610d4057604051916100fe8284610e5d565b826101408b0191878311610d4057905b828210610e1257505060a08801928352519860038a1015610d405760c08801998a5261013d6101608201610ea7565b9560e08901968752610180820151948515158603610d40576101008a019586528361019f19880112610d405760a06040519761017889610e42565b6101856101a08601610eb8565b89526101946101c08601610eb8565b60208a01526101a66101e08601610ea7565b60408a01526101208c019889526101ff190112610d4057604051926101ca84610e42565b6101d76102008201610e94565b84528261023f82011215610d40576040516101f28682610e5d565b80610280830191858311610d40576102208401905b838210610dfa575050602086015261021e90610e80565b60408501526101408b019384526102a0810151906001600160401b038211610d40570160c081840312610d40576040519260c084016001600160401b03811185821017610a795760405261027182610e80565b845261027f60208301610e80565b602085015260408201516001600160401b038111610d4057816102a3918401610ecc565b604085015281860151906001600160401b038211610d40576102c6918301610ecc565b85840152608081015160ff81168103610d405761030960208e6101608f6102fa60a06103109860409860808d015201610ea7565b60a08a01520196875201610e80565b9c01610ea7565b9c60643b151560c05265ffffffffffff815151169065ffffffffffff604081602084510151169251015116806101205281610100528260e0528215928315610def575b508215610de4575b5050610dd557516001600160a01b031660a0819052801591908215610d6457505160405190612810908183016001600160401b03811184821017610a79578392617a4284396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06103fd6103e86040870151858d88015260e0870190610f3b565b868c0151868203601f19016080880152610f3b565b9460ff6080820151168286015201511691015203905ff08015610ccf576001600160a01b03165b60805215610d5e5760015b6004811015610a9a5761ff006001549160081b169061ff00191617600155875146148015610d4c575b610aae5760a0516001600160a01b031680610cda5750604051610a9b8082016001600160401b03811183821017610a79578291616fa7833903905ff08015610ccf576001600160a01b03165b6101405261016089905287516101805286516001600160a01b038082166101a0529c519c8d166101c0528a51906003821015610a9a578a916101e05260019d8e8060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610cbb575b610c9557506040810180516001600160a01b031615610c86578c8251815490602085019161ffff67ffffffffffff000060018060401b038551511660018060401b03199068010000000000000000600160801b0360208851015160401b1617600160801b600160c01b0360408851015160801b161760401b169360101b1691161717825560018060a01b0383511660018060a01b0319600254161760025565ffffffffffff6040519451168452516020840190915f915b60038310610c6857505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a1815163ffffffff815116158015610c4e575b8015610c31575b8015610c1b575b610c0c575f81818e5b60038210610bd657505050600355604051905f8d835b60038310610bba5750505050907fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a1515f905f5b8b60038210610b85575050506004555f5b600360ff821610610b4c5750511515610220528051805160208201516001600160401b0390811691168181189082110218600a81048103818111610b385765ffffffffffff610120511611610b2657506040015163ffffffff1615610b17575160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b0319161717176013555163ffffffff8116908115610b0857600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610abd575050503b15610aae57516003811015610a9a57610a8d5763ffffffff5f5b166102405260408051919082016001600160401b03811183821017610a795760405263ffffffff168082526020820192835261c35011610a64577fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a305148049163ffffffff604092511690601a548264ff000000008351151560201b169164ffffffffff19161717601a5582519182525115156020820152a1604051615fe49081610fc3823960805181818161043601528181611e3b0152818161242d01528181613696015281816139070152818161451e0152614656015260a051818181610869015281816110d201528181612cda01528181614200015281816142f70152615a93015260c051818181610cba015281816112d001528181612127015281816122c901528181612bd10152818161375201528181613c1b015281816141300152615c2e015260e0518181816124b4015281816145c001528181614cac01526159df0152610100518181816124df015281816145eb01528181614ce00152615a0b0152610120518181816117ef015281816118280152818161250d0152818161460f015281816149a701528181615969015261599b0152610140518181816104ea01528181610dd301528181611ab401528181611ce201528181611ec601526125e60152610160518181816102ed0152818161055a01528181610a2801528181610ce601528181610f16015281816148e7015281816150ca01528181615b290152615f510152610180518161038801526101a0518181816107360152615af601526101c0518181816106f10152615ac301526101e051818181612744015261277301526102005181615a3f0152610220518181816127b0015281816138cf01528181613d950152613db701526102405181614ab30152f35b637fed35a360e11b5f5261c35060045260245ffd5b634e487b7160e01b5f52604160045260245ffd5b63ffffffff611c206107d0565b634e487b7160e01b5f52602160045260245ffd5b63c4c321d160e01b5f5260045ffd5b82518251610ada918391309146916001600160a01b031690610f77565b6003821015610af45781881b600e0155860160ff166107a7565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b6b9183916001600160a01b0316903046610f77565b6003821015610af457818b1b60070155890160ff1661069e565b909192610bb160209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161068d565b6020809163ffffffff8651168152019301910190918e90610658565b909192610c0260209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b930191018e610642565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff60408301511611610639565b5063ffffffff60408201511663ffffffff60208301511611610632565b5063ffffffff60208201511663ffffffff8251161161062b565b6020809160018060401b038651168152019301910190918f906105d7565b6396fbf84360e01b5f5260045ffd5b8c65ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff61012051168111610520565b6040513d5f823e3d90fd5b602060049160405192838092636d8a3fd960e01b82525afa908115610ccf575f91610d06575b506104a4565b90506020813d602011610d44575b81610d2160209383610e5d565b81010312610d4057516001600160a01b0381168103610d40575f610d00565b5f80fd5b3d9150610d14565b5086516001600160a01b031615610458565b5f61042f565b604051635aa6e67560e01b81529150602090829060049082905afa908115610ccf575f91610d93575b50610424565b90506020813d602011610dcd575b81610dae60209383610e5d565b81010312610d4057516001600160a01b0381168103610d40575f610d8d565b3d9150610da1565b63265d356160e01b5f5260045ffd5b111590505f8061035b565b82111592505f610353565b60208091610e0784610eb8565b815201910190610207565b60208091610e1f84610ea7565b81520191019061010e565b60208091610e3784610e94565b8152019101906100d5565b606081019081106001600160401b03821117610a7957604052565b601f909101601f19168101906001600160401b03821190821017610a7957604052565b51906001600160a01b0382168203610d4057565b519065ffffffffffff82168203610d4057565b519063ffffffff82168203610d4057565b51906001600160401b0382168203610d4057565b9080601f83011215610d40578151916001600160401b038311610a79578260051b9060405193610eff6020840186610e5d565b8452602080850192820101928311610d4057602001905b828210610f235750505090565b60208091610f3084610e80565b815201910190610f16565b90602080835192838152019201905f5b818110610f585750505090565b82516001600160a01b0316845260209384019390920191600101610f4b565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610fbc60c082610e5d565b5190209056fe60c060405260033611610010575f80fd5b5f5f3560e01c80626760e114612cbd578063022c8cab14612c9457806307ab54c114612c315780631cdefecf14612b25578063200d2ed21461230657806321b0344f146120b2578063223b4b0f1461209757806324b3d2a014611f505780633db078aa14611e8f5780633e7fa1e014611e6a5780635aa6e67514611e255780635c975abb14611e0257806363caf4e614611ddc57806364e2ddf814611d115780636d8a3fd914611ccc5780636e40a5ac14611c855780637684e95a14611b9a5780637b429236146118805780638456cb59146118675780638ba155d914611664578063900cf0cf1461163d57806393dea9a1146115b25780639f5f70a214611168578063ad6f49a31461112a578063b1c9fe6e14611101578063b719d032146110bc578063bd12436514610d64578063bf7b69ee14610ba1578063c05c1bf714610b45578063c49bb32814610ada578063c74073a11461090a578063c9503fe21461080d578063ce11e6ab146107db578063d113b95c146107b3578063d283e75f14610765578063d598215b14610720578063d6c0b2c4146106db578063de242ff4146106b0578063df18e04714610678578063df6acdf9146103c9578063e7fa9f7d146103ab578063e951819614610370578063f1ff61401461031c578063fc0c546a146102d75763fd9ee27914610207575f80fd5b346102d45760603660031901126102d457610220614509565b6004356001600160401b038116908181036102d25750601354906001600160401b038216109081156102a6575b811561027c575b5061026d5761026a61026536613583565b61496d565b80f35b6377d6fff360e11b8152600490fd5b905060443563ffffffff8116918282036102a25763ffffffff915060801c16115f610254565b8380fd5b90506024356001600160401b038116908181036102a257506001600160401b038260401c16109061024d565b825b80fd5b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d457366003190160a0811261036c576080136102d457608435906001600160401b0382116102d457608060031983360301126102d4576020610364836004016143f0565b604051908152f35b5080fd5b50346102d457806003193601126102d45760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50346102d457806003193601126102d4576020601b54604051908152f35b50346102d45760203660031901126102d4576004356001600160401b03811161036c576103fa903690600401613120565b9190610404614509565b61040c614d32565b6104146147f0565b60ff60015460081c16926004841015610664576002840361064c5791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316906104676133e2565b91803b1561064857610492938593604051958694859384936312c572c160e11b8552600485016143d9565b03915afa801561060e57610633575b50506001805461ff00191661030017905560195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561061957602483858193819563dbbb415560e01b845260048401525af1801561060e5761061e575b5050601954610587906001600160a01b03166105576150af565b907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316614fc0565b806105906151cb565b6019549091506001600160a01b03166105a7613223565b813b15610619576103446105d3918580946040519687958694626760e160e01b86526004860190612efe565b6103248401525af1801561060e576105f9575b505f516020615fa45f395f51905f525d80f35b8161060391613202565b6102d457805f6105e6565b6040513d84823e3d90fd5b505050fd5b8161062891613202565b6102d457805f61053d565b8161063d91613202565b6102d457805f6104a1565b8480fd5b6396fe8cdd60e01b835260248361066286612f7f565bfd5b634e487b7160e01b83526021600452602483fd5b50346102d45760203660031901126102d457602061069c61069761314d565b6141b2565b50506040516001600160801b039091168152f35b50346102d457806003193601126102d4576101206106cc614325565b6106d960405180926130db565bf35b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d45760203660031901126102d457606066ffffffffffffff6001600160401b0361079461069761314d565b9193906040519460018060801b03168552166020840152166040820152f35b50346102d457806003193601126102d45760025461026a9047906001600160a01b0316615134565b50346102d457806003193601126102d4576107f4613305565b50610180610800613509565b6106d9604051809261307b565b50346102d457806003193601126102d4576108266150af565b601b54810390811115029060ff60015460081c1660048110156108f65715610854575b602082604051908152f35b6040516364a81ff160e11b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9182156108ea57916108b3575b506108ad906020926133c2565b90610849565b90506020813d6020116108e2575b816108ce60209383613202565b810103126108de575160206108a0565b5f80fd5b3d91506108c1565b604051903d90823e3d90fd5b634e487b7160e01b82526021600452602482fd5b50346102d45760203660031901126102d45761092461314d565b61092c61464c565b604051635b8ce81960e11b81526001600160a01b039190911690602081600481855afa908115610a95578391610aa0575b506001600160a01b03163014801590610a00575b6109ee576001805461ff00191661020017905560195481600160a01b600160e01b036109b46001600160a01b03198416831760a01c6001600160401b0316613664565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610a95578391610a5b575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610971565b90506020813d602011610a8d575b81610a7660209383613202565b810103126102d257610a87906133ae565b5f610a25565b3d9150610a69565b6040513d85823e3d90fd5b90506020813d602011610ad2575b81610abb60209383613202565b810103126102d257610acc906133ae565b5f61095d565b3d9150610aae565b50346102d45760603660031901126102d4576004356001600160401b03811161036c57610b0b903690600401612f25565b602435916001600160401b0383116102a2573660648401116102a2576044359163ffffffff831683036106485761026a93600401916138b9565b50346102d457806003193601126102d4576020604051610b64816131cc565b8281520152610b9d604051610b78816131cc565b60ff601a5463ffffffff8116835260201c161515602082015260405191829182613163565b0390f35b50346102d45760203660031901126102d457610bbb61314d565b90610bc4614d32565b610bcc6147f0565b610bd582614d53565b91825460801c908115610d4957610bf3610bee83614caa565b614dee565b90818082109118021891828082109118028083189214610d3a57610c178280614e55565b610c218282614c62565b835466ffffffffffffff8160081c1666ffffffffffffff8114610d265794610ce4916001610d13969701610c558184613897565b825460408051888152608094851c602082015266ffffffffffffff93909316838201521c6001600160401b031660608201526001600160a01b038516917f943978024d53eff6438f0d6ac5e9dfa6bc9df04a926706ade13dc5c7399222e291a2610cde7f000000000000000000000000000000000000000000000000000000000000000061538e565b9061363b565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316614fc0565b805f516020615fa45f395f51905f525d80f35b634e487b7160e01b85526011600452602485fd5b631eb313fb60e31b8352600483fd5b633a8d87ed60e11b83526001600160a01b0316600452602482fd5b50366003190160c0811261036c576080136102d4576084356001600160401b03811161036c5780600401908036039060806003198301126102a25760a4356001600160401b03811161064857610dbe903690600401613120565b92610dc76147f0565b610dd0856143f0565b927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561100457604051632002e18d60e01b8152336004820152608060248201528735929091906001600160a01b03841684036108de576001600160a01b039093166084830152602483013560a48301819052604484013560c484015293899390606482013590602219018112156106485701602460048201359101916001600160401b03821161064857813603831361064857838581610eab82968296608060e4850152610104840191613877565b60643560448301528b606483015203925af1801561060e576110a3575b5050610edb610ed686613627565b614825565b83610ef95750505050610ef0610d1391613627565b602435906148b5565b9091929493610f0790613627565b9460243592610f146150af565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031697909590604184036110205783602011611004578235928460401161101c57602081013594604010156110085789899a999798993b156110045787958995604088946101249782519b8c9a8b996377aadf6360e11b8b5260018060a01b031660048b01523060248b015260448a01528760648a0152608489015260a4880152013560f81c60c486015260e48501526101048401525af1801561060e57610fef575b5050610fea91615452565b610d13565b81610ff991613202565b6102d257825f610fdf565b8780fd5b634e487b7160e01b89526032600452602489fd5b8880fd5b92938891928899989697983b1561109f5786946110868692604051988997889687956388b7ab6360e01b875260018060a01b031660048701523060248701528d6044870152866064870152608486015260a485015260e060c485015260e4840191613877565b03925af1801561060e57610fef575050610fea91615452565b8680fd5b816110ad91613202565b6110b857855f610ec8565b8580fd5b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d457806003193601126102d457602060ff60015460081c166106d96040518092612fa1565b50346102d45760203660031901126102d4576020633b9aca006001600160401b0361115e611159600435614caa565b614d16565b1602604051908152f35b50346102d45760603660031901126102d4576004356001600160401b03811161036c578060040161050060031983360301126102d257602435906001600160401b0382116102a257366023830112156102a25781600401356001600160401b038111610648576024830192602436918360061b01011161064857604435926111ee61464c565b60ff60015416156115a35761120283614499565b6001600160401b03600c549181831691829116036115955761122e6001600160401b0391979697613664565b16806001600160401b031983161780600c556040519081600d908b905b600382106115725750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152366101c0820152368b6101e08301376101e03682810182018d9052601f01601f191682018290030190a267ffffffffffffffff60601b6112f47f000000000000000000000000000000000000000000000000000000000000000061538e565b60601b16600163ffffffff60401b01600160a01b0319929092161717600c556101448401936084810193602482019290885b60ff811690600382101561140d5761133e828761349d565b359160038210156113f9578160011b92600e840154036113eb57908161136e6113698e95948c61348c565b614499565b611378828d61349d565b356001600160801b03811694908590036110b85760ff956001958d60206113b16113e4976001600160401b03600c5460601c169361348c565b0135916001600160401b03604051966113c9886131e7565b16865260208601526040850152606084015250600d01614b97565b0116611326565b6203d6fb60ea1b8c5260048cfd5b634e487b7160e01b8c52603260045260248cfd5b5089945091926101a40191508785855b6114278585614bec565b90508110156114a1576040611446826114408888614bec565b90614c21565b013561145e611459836114408989614bec565b614c31565b6003811015611008579082916001600160401b0361148d60206114876001976114408d8d614bec565b01614499565b168a5260160160205260408920550161141d565b50859085825b8281106114ef575050506114b96150af565b601b546114c684826133c2565b82106114d0578280f35b6044936114dc916133c2565b9063f86ca76360e01b8352600452602452fd5b8061151d6115086115036001948787613867565b613627565b6020611515848888613867565b013590614c62565b61152b611503828686613867565b7f14d63923c936c06954e136d2d9a1e048b1a9c9cd4771d95c56bb345c2a10e7f360208061155a858989613867565b013592604051938452858060a01b031692a2016114a7565b60026080826115869d9e9d60019487614b19565b019301910190919a999a61124b565b6203d6fb60ea1b8852600488fd5b633998b4d160e11b8652600486fd5b50346102d45760203660031901126102d4576115cc61310d565b6115d461464c565b63ffffffff811690811561162e57600c805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102d457806003193601126102d45760206001600160401b03600c5416604051908152f35b50346102d45760a03660031901126102d45761167e61464c565b60405161168a816131b1565b60043565ffffffffffff811681036102d2578152366043121561036c576040516116b5606082613202565b80366084116102a2576024905b6084821061184f57505060208201908152608435906001600160a01b03821682036102a2576040830191825265ffffffffffff8351168015801561181e575b6117db575081516001600160a01b0316156117cc579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b03905116600180841b031960025416176002556117c8604051809261300b565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111611701565b6020809161185c84612f6b565b8152019101906116c2565b50346102d457806003193601126102d45761026a613681565b5060403660031901126102d4576004356001600160401b03811161036c573660238201121561036c578060040135906001600160401b0382116102d2573660248360071b830101116102d2576118d46147f0565b6040519261010084018481106001600160401b03821117611b86576040528084526020840190808252604085018181526060860160608152608087019383855260a08801938085528060c08a01528060e08a0152611930615482565b8715611b77576040518181526118608101604052835261194f886135f5565b96815b89811015611a99578060071b8201818c60248301928c61197860848301359485926135e1565b52611990604461198786613627565b92013594614a93565b91885185108015611a8f575b8015611a86575b6119d8575b50916119c59184846119bd60019897966154a7565b338c516154d7565b5f198a5101908951018952895201611952565b6119ea906119e58661592f565b615526565b6119f384614caa565b6003811015611a7257918f94809492848f97600199986001600160401b03603f8e6119c59a8e1b6006015490501660400316905260ff821690528d65ffffffffffff8a5460101c169065ffffffffffff611a578c611a50866159c2565b01946145b5565b16905281808211911802188b5292945094955091508e6119a8565b634e487b7160e01b88526032600452602488fd5b508c51156119a3565b508a51851161199c565b82878a611ab260e08f611aab81615526565b0151615592565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156102a25790839160405191631c438dc560e11b8352606483013360048501526024356024850152606060448501528151809152602060848501920190855b818110611b5e575050508391838381809403925af1801561060e57611b49575b50610d138251336148b5565b81611b5391613202565b61036c578183611b3d565b8251845288965060209384019390920191600101611b1d565b63ade576c560e01b8152600490fd5b634e487b7160e01b82526041600452602482fd5b50346102d45760603660031901126102d45760043560ff8116810361036c57602435906001600160401b0382168092036102d257604435611bda81613397565b91611be86040519384613202565b818352611bf482613397565b602084019490601f1901368637601682019160031115865b848110611c5757878688604051928392602084019060208552518091526040840192915b818110611c3e575050500390f35b8251845285945060209384019390920191600101611c30565b81611a725780611c69600192856133c2565b8952846020526040892054611c7e82896135e1565b5201611c0c565b50346102d45760203660031901126102d457611c9f612f55565b6001600160401b0380835460801c16911610611cbd5761026a613681565b63d974b5eb60e01b8152600490fd5b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d45760403660031901126102d457611d2b61464c565b604051611d37816131cc565b611d3f61310d565b8082526024359081151582036102a25763ffffffff61c35091602085019384521610611dc45781611dbe9163ffffffff7fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a30514804945116601a549160ff60201b9051151560201b169164ffffffffff19161717601a5560405191829182613163565b0390a180f35b60016212ca5d60e11b0319835261c350600452602483fd5b50346102d45760603660031901126102d457611df661464c565b61026a61026536613583565b50346102d457806003193601126102d457602060ff600154166040519015158152f35b50346102d457806003193601126102d4576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102d457806003193601126102d457611e83613305565b50610180610800613546565b5060803660031901126102d457611ea46147f0565b8060643580611ec4575b50611eb833614825565b610d13602435336148b5565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15611f4c57611f1a83929183926040519586809481936364eb8f6b60e11b835233600484016134ae565b03925af18015611f3f57611f2f575b90611eae565b611f3891613202565b5f81611f29565b50604051903d90823e3d90fd5b5050fd5b50346102d45760c03660031901126102d4573660c4116102d4576060604051611f798282613202565b81368237826004935b60ff81166003811015612010576003811015611ffd5760ff9181611ff560019360061b89016040516020808201925f516020615f845f395f51905f5284526001600160401b03611fd182612f6b565b16604084015201358a820152898152611feb608082613202565b519020918761349d565b520116611f82565b603286634e487b7160e01b5f525260245ffd5b505090826001600160401b03600c5416916040516020810191829095905b600382106120815760206103648787878782815261204d608082613202565b519020604051925f516020615fc45f395f51905f5286850152604084015281830152815261207c608082613202565b614736565b602080600192895181520197019101909561202e565b50346102d457806003193601126102d45760206103646133e2565b50346102d45760603660031901126102d457366064116102d4576120d461464c565b6005546004546003546001600160401b03909216918215159163ffffffff604091821c81169290911c16826122b5575b50506122a357506003546001600160601b03166004556001600160401b0361214b7f000000000000000000000000000000000000000000000000000000000000000061538e565b166001600160401b0319600554161760055560405161216b606082613202565b6004815b6064821061228657505063ffffffff81511615801561226c575b801561224f575b8015612239575b61222a578181815b600381106122005750506003556040519082825b600382106121e457847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff8651168152019301910190916121b3565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b1916179301910161219f565b63102722ab60e21b8252600482fd5b50620186a063ffffffff60408301511611612197565b5063ffffffff60408201511663ffffffff60208301511611612190565b5063ffffffff60208201511663ffffffff82511611612189565b813563ffffffff811681036108de5781526020918201910161216f565b63115fd03960e31b8252600452602490fd5b6001600160401b039192506122fc906122ed7f000000000000000000000000000000000000000000000000000000000000000061538e565b938180821191180218846133c2565b9116105f80612104565b50346102d457806003193601126102d45760405161232381613181565b8181528160208201528160408201528160608201528160808201528160a082015261234c6132b8565b60c08201528160e08201528161010082015281610120820152606061014082015260609060405161237d8382613202565b82368237610160820152604051612393816131b1565b6040516123a08482613202565b8336823781526040516123b38482613202565b833682376020820152836040820152610180820152826101a08201526123d76132d6565b6101c08201526123e5613305565b6101e08201528261020082015282610220820152612401613305565b610240820152610260612412613351565b910152600154601954600c54604051630859bc9d60e31b81527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169593600881901c60ff169392916020816004818b5afa908115612b1a578691612ade575b506040516323784bad60e11b815286816004818c5afa908115612ad3578791612a37575b50604051906124ab826131b1565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016825265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016602083015265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016604083015261253a6132d6565b5060405192612548846131b1565b6001600160401b0360015460401c1684526001600160401b0360015460801c16602085015260015460c01c604085015260018060a01b036002541660405194612590866131b1565b65ffffffffffff8760101c168652602086015260408501526125b0613305565b506125b9613509565b946125c2613305565b506125cb613546565b976125d4614325565b996040519d8e6125e381613181565b527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208f01526004811015612a2357918d60806001600160401b038f9460ff9796958896604086015260018060a01b0382169085015260a01c1691015216151560a08d015260405161265e816131b1565b6001600160401b038b548181168352818160401c16602084015260801c16604082015260c08d01526001600160401b03871660e08d01526001600160401b03878c1c166101008d0152166101208b01526101408a01526101608901526040516126c6816131b1565b60405163ffffffff6003548181168352818160201c16602084015260401c1660408201526126f48982613202565b815260405163ffffffff6004548181168352818160201c16602084015260401c1660408201526127248982613202565b60208201526001600160401b0360055416604082015261018089015260037f00000000000000000000000000000000000000000000000000000000000000001015612a0f579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08a01526101c08901526101e088015260401c166102008601527f00000000000000000000000000000000000000000000000000000000000000001515610220860152610240850152610260840152604051916020835260018060a01b03845116602084015260018060a01b03602085015116604084015261281d604085015182850190612fa1565b60018060a01b03908401511660808301526001600160401b0360808401511660a083015260a0830151151560c08301526001600160401b03604060c08501518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b8181106129f057505050610160840151816101c085015b600382106129d2575050506001600160401b03604061018086015161291961022087018251612fae565b61292c6020820151610280880190612fae565b0151166102e08401526101a08401519060038210156129be57506102608394610b9d926103008601526129696101c082015161032087019061300b565b61297d6101e08201516103c087019061307b565b63ffffffff6102008201511661054086015261022081015115156105608601526129b161024082015161058087019061307b565b01516107008401906130db565b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff8651168152019301910190916128ef565b82516001600160a01b03168552602094850194909201916001016128d8565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b90503d8088833e612a488183613202565b810190602081830312611004578051906001600160401b03821161101c57019080601f83011215611004578151612a7e81613397565b92612a8c6040519485613202565b81845260208085019260051b820101928311612acf57602001905b828210612ab7575050505f61249d565b60208091612ac4846133ae565b815201910190612aa7565b8980fd5b6040513d89823e3d90fd5b90506020813d602011612b12575b81612af960209383613202565b810103126110b8575160ff811681036110b8575f612479565b3d9150612aec565b6040513d88823e3d90fd5b50346102d45760203660031901126102d457612b3f612f55565b612b47614509565b60015460ff811615612c22578254916001600160401b038084169116818103612c0d575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff1916600155600160801b600160c01b03612bf57f000000000000000000000000000000000000000000000000000000000000000061538e565b60801b16906001600160401b0360801b191617815580f35b6371cf511d60e11b8552600452602452604483fd5b633998b4d160e11b8352600483fd5b50346102d45760403660031901126102d4576004356001600160401b03811161036c57612c62903690600401612f25565b90602435906001600160401b0382116102a2573660648301116102a25761026a9263ffffffff361692600401916138b9565b50346102d457806003193601126102d457610320612cb0613223565b6106d96040518092612efe565b346108de576103403660031901126108de5736610324116108de577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031633819003612eeb5761010061ff00196001541617600155612d74612d57612d3b6001600160401b03612d3460136152ad565b929061519a565b166001600160401b0319601454161760145561032435906133c2565b6001600160401b0360135460401c1690818082109118021861519a565b60148054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055612da64261519a565b60148054600160801b600160c01b03191660809290921b600160801b600160c01b0316919091179055610e1042045f81815260156020525b6019811080612ee1575b15612e7a57612df6816144ea565b35612e0182846144fc565b5f52601560205260405f2055612e1f612e19826144ea565b3561519a565b6001600160401b038060145416911601906001600160401b038211612e66576001600160401b03612e6192166001600160401b031960145416176014556144dc565b612dde565b634e487b7160e01b5f52601160045260245ffd5b60405163e7fa9f7d60e01b8152602081600481875afa908115612ed6575f91612ea4575b50601b55005b90506020813d602011612ece575b81612ebf60209383613202565b810103126108de575181612e9e565b3d9150612eb2565b6040513d5f823e3d90fd5b5081811115612de8565b63ff0418ed60e01b5f523360045260245ffd5b905f905b60198210612f0f57505050565b6020806001928551815201930191019091612f02565b9181601f840112156108de578235916001600160401b0383116108de576020808501948460051b0101116108de57565b600435906001600160401b03821682036108de57565b35906001600160401b03821682036108de57565b6004811015612f8d57600452565b634e487b7160e01b5f52602160045260245ffd5b906004821015612f8d5752565b905f905b60038210612fbf57505050565b60208060019263ffffffff865116815201930191019091612fb2565b905f905b60038210612fec57505050565b6020806001926001600160401b03865116815201930191019091612fdf565b60809065ffffffffffff815116835261302c60208201516020850190612fdb565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b6003821061308c57505050565b602060808261309e600194875161303e565b0193019101909161307f565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c0604061310b936130ef8482516130aa565b61310160208201516060860190612fdb565b0151910190612fdb565b565b6004359063ffffffff821682036108de57565b9181601f840112156108de578235916001600160401b0383116108de57602083818601950101116108de57565b600435906001600160a01b03821682036108de57565b919091602080604083019463ffffffff815116845201511515910152565b61028081019081106001600160401b0382111761319d57604052565b634e487b7160e01b5f52604160045260245ffd5b606081019081106001600160401b0382111761319d57604052565b604081019081106001600160401b0382111761319d57604052565b608081019081106001600160401b0382111761319d57604052565b90601f801991011681019081106001600160401b0382111761319d57604052565b61032090816040516132358282613202565b369037604051916132468184613202565b368337610e104204905f5b601981109081806132ae575b156132a75761326c81856144fc565b5f52601560205260405f205491156132935761328e918160051b8601526144dc565b613251565b634e487b7160e01b5f52603260045260245ffd5b5090915050565b508381111561325d565b604051906132c5826131b1565b5f6040838281528260208201520152565b604051906132e3826131b1565b5f60408382815281516132f7606082613202565b606036823760208201520152565b6040519060606133158184613202565b825f5b82811061332457505050565b602090604051613333816131e7565b5f81525f838201525f60408201525f60608201528184015201613318565b6040519061335e826131b1565b816133676132b8565b81526040606091815161337a8482613202565b8336823760208201528151926133908185613202565b3684370152565b6001600160401b03811161319d5760051b60200190565b51906001600160a01b03821682036108de57565b91908201809211612e6657565b81810292918115918404141715612e6657565b6134896001600160401b03600c54166019546133fc613305565b5061340d613408613509565b6146f4565b613415613305565b50613421613408613546565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c0815261207c60e082613202565b90565b9060038110156132935760061b0190565b9060038110156132935760051b0190565b6001600160a01b039091168152602081019190915260400190565b906040516134d6816131e7565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b60405190613516826131b1565b60065f835b6003821061352857505050565b60026020600192613538866134c9565b81520193019101909161351b565b60405190613553826131b1565b600d5f835b6003821061356557505050565b60026020600192613575866134c9565b815201930191019091613558565b60609060031901126108de576040519061359c826131b1565b816004356001600160401b03811681036108de5781526024356001600160401b03811681036108de5760208201526044359063ffffffff821682036108de5760400152565b80518210156132935760209160051b010190565b906135ff82613397565b61360c6040519182613202565b828152809261361d601f1991613397565b0190602036910137565b356001600160a01b03811681036108de5790565b8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055565b6001600160401b03166001600160401b038114612e665760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115612ed6575f9161382c575b501590816137b6575b506137a3576001805460ff81161561374d575b60ff1916176001555f546001600160401b0361370f818316613664565b1680916001600160401b031916175f556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b6137767f000000000000000000000000000000000000000000000000000000000000000061538e565b5f8054600160401b600160801b03191660409290921b600160401b600160801b03169190911790556136f2565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa908115612ed6575f916137f2575b506001600160a01b03163314155f6136df565b90506020813d602011613824575b8161380d60209383613202565b810103126108de5761381e906133ae565b5f6137df565b3d9150613800565b90506020813d60201161385f575b8161384760209383613202565b810103126108de575180151581036108de575f6136d6565b3d915061383a565b91908110156132935760061b0190565b908060209392818452848401375f828201840152601f01601f1916010190565b9067ffffffffffffff0082549160081b169067ffffffffffffff001916179055565b929193906138c5614d32565b6138cd6147f0565b7f000000000000000000000000000000000000000000000000000000000000000061412b575b801561411c57600c546001600160401b03167f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165f5b838110613f8e575050506060936040519161394c8684613202565b5f5b868110613f6257505f5b60ff811660038110156139c65760ff916139bf8a896139b7856139ae6139a48261399e816139998f8f8f60019f611459613992918f61508c565b1691615038565b61348c565b9661508c565b602081019061505a565b9290918c61349d565b5193866155e3565b0116613958565b50509294955092505f935f935b600360ff86161015613d85576139ef60ff86959495168561349d565b516080526003851015935f5b6020608051015180821015613d655781613a14916144fc565b9561329357603f8760011b600d0154166040036001600160401b038111612e66576080518051604090910151909790613a5e6001600160401b0384168084188185100218856133c2565b90815f19810111612e6657613a76915f1901906135e1565b5160348402890190613a8d8b60011b600d016134c9565b6001600160401b038516848118818610028082149118603480820291909104141715612e66578d90613ad26001600160401b0387168681188188100218603402614631565b9b613ae06040519d8e613202565b6001600160401b0387168681188188100218603402808e528d90602090613b0690614631565b910190601f19013682378d519160348a0201905e805160a0528c6001600160401b0360a051169c8d9260018060801b03602082015116965f9f66ffffffffffffff60a05160081c165f528460160160205260405f2054905b6001600160401b038c16808c18818d10021881018710613c8e57505050613c16613c106001600160401b039895613c899c9b9a9895613c7598957f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc613bee87613c088f998a60016001603a1b038160ff93511660061c16600160a01b5c5f600160a01b5d6040519687809761303e565b608086015260c060a08601521696169460c0830190615b64565b0390a361519a565b946155b2565b613c3f7f000000000000000000000000000000000000000000000000000000000000000061538e565b908260405196613c4e886131e7565b1686526001600160801b03166020860152166040840152820152600d60018e901b01614b97565b8183168110908284161802911618906133c2565b6139fb565b909198956001019560ff87168015613d49575b60018481921c1614613ce45760349060298b015160d01c01996015810151891c5c80613cd2575b505b019190613b5e565b613cde90828a8a615d90565b5f613cc8565b98603490613cf188615d77565b845160061c60016001603a1b03166001600160401b03613d108a61519a565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff8b1692a3613cca565b600888901c5f9081526016880160205260409020549350613ca1565b506001919550613d799060ff9397986133c2565b960116939291926139d3565b9350939194908215613ef55750507f0000000000000000000000000000000000000000000000000000000000000000907f0000000000000000000000000000000000000000000000000000000000000000613ee0575b50613e20575b5090505f5f516020615fa45f395f51905f525d613dfc6150af565b601b5490818110613e0b575050565b63f86ca76360e01b5f5260045260245260445ffd5b5f5b60ff81166003811015613ed457613e3882614dee565b65ffffffffffff613e48856145b5565b1691818082109118021810613ec9575f5b858110613e6f575050600160ff915b0116613e22565b613e8161136983613999848a89615038565b6003841015613293576001600160401b03808560011b600d015416911690818110613eb0575050600101613e59565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91613e68565b5050509050805f613de1565b9050637fffffff600c5460411c16115f613ddb565b5f5b60ff81166003811015613f535783613f0f828561349d565b510151613f22575060010160ff16613ef7565b906003811015613293576001600160401b039060011b600d015416906330283d7560e11b5f5260045260245260445ffd5b63f2ce93c560e01b5f5260045ffd5b602090604051613f71816131e7565b5f81525f838201528860408201525f89820152818601520161394e565b909194929695613f9f828983615038565b9360609560405198613fb1888b613202565b87368b375f5b60ff8116600381101561402f5760ff918c614027838d613fd96001968f61348c565b90604051906020808301935f516020615f845f395f51905f5285526001600160401b0361400582612f6b565b166040850152013581830152815261401e608082613202565b5190209261349d565b520116613fb7565b505099955095909693929197604051602081019182905f915b6003831061410657505050908183614099949352614067608082613202565b51902090604051915f516020615fc45f395f51905f52602084015286604084015281830152815261207c608082613202565b906140b26140a882878b615038565b60c081019061505a565b9290843b156108de575f916140db60405195869384936312c572c160e11b8552600485016143d9565b0381865afa918215612ed6576001926140f6575b5001613931565b5f61410091613202565b5f6140ef565b6020806001928451815201920192019190614048565b6326190c7560e11b5f5260045ffd5b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b036141608261538e565b166001600160401b038360a01c16146141a357600160a01b600160e01b03906141889061538e565b60a01b16906001600160401b0360a01b191617600c556138f3565b634bf6f02560e11b5f5260045ffd5b6001600160a01b03165f818152601c602052604090205490919060ff811680156142f4575b80156142db575b6142b6575060405163d283e75f60e01b815260048101929092526060826024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115612ed6575f5f935f93614241575b50929190565b92505091506060813d6060116142ae575b8161425f60609383613202565b810103126108de578051916001600160801b03831683036108de5760208201519166ffffffffffffff831683036108de5760400151926001600160401b03841684036108de579192915f61423b565b3d9150614252565b8091925060801c916001600160401b0366ffffffffffffff8360081c169260401c1690565b5060ff60015460081c166004811015612f8d57156141de565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316156141d7565b61432d613351565b9060405161433a816131b1565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff811660038110156143d357816143aa6001600160401b036143c86001946143b06143a360ff98614dee565b959061519a565b9461519a565b885190846143bf848d5161349d565b9116905261349d565b911690520116614376565b50505050565b604090613489949281528160208201520191613877565b6143f981613627565b604080517f976857ff3549736639259533761402dafca1262c63e75a156fcd6018f94aa3eb60208201526001600160a01b039283169181019190915290600435908116908190036108de576060820152602435608082015260443563ffffffff81168091036108de576134899260409160a084015260643560c0840152602081013560e08401520135610100820152610100815261207c61012082613202565b356001600160401b03811681036108de5790565b3563ffffffff811681036108de5790565b81156144c8570490565b634e487b7160e01b5f52601260045260245ffd5b5f198114612e665760010190565b60198110156132935760051b60040190565b91908203918211612e6657565b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115612ed6575f9161457b575b506001600160a01b0316330361456857565b630bd4212160e11b5f523360045260245ffd5b90506020813d6020116145ad575b8161459660209383613202565b810103126108de576145a7906133ae565b5f614556565b3d9150614589565b60ff16806145e257507f000000000000000000000000000000000000000000000000000000000000000090565b60010361460d577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b03811161319d57601f01601f191660200190565b61465461540b565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031661468736614631565b6146946040519182613202565b3681526020810190365f83375f6020368301015251902090803b156108de5760405163967fee2960e01b8152915f9183918290849082906146d99033600484016134ae565b03925af18015612ed6576146ea5750565b5f61310b91613202565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152614730608082613202565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526147cb60c082613202565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b5f516020615fa45f395f51905f525c6148165760015f516020615fa45f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b600435906001600160a01b03821682036108de576148b2916024359161484b6004614a93565b91614854615482565b61485d8461592f565b614866816154a7565b6148ad61487285614caa565b91614893633b9aca006001600160401b0361488c86614d16565b1602615592565b604051945f865260c08601604052866064359286886154d7565b615b88565b50565b91906148bf6150af565b6040516323b872dd60e01b5f9081526001600160a01b039586166004523060245260448490527f00000000000000000000000000000000000000000000000000000000000000009095169460209060648180895af19060015f511482161561494c575b6040525f606052156149395761310b929350615452565b83635274afe760e01b5f5260045260245ffd5b90600181151661496457853b15153d15161690614922565b503d5f823e3d90fd5b6001600160401b0381511660208201906001600160401b0382511690818082109118021861499e600a8204826144fc565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001611614a815750604082019163ffffffff83511615614a72577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da92606092614a0c614f10565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b16179055614a62614f10565b614a6f60405180926130aa565ba1565b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b60400163ffffffff614aa4826144ad565b166103848110614adf575b42017f00000000000000000000000000000000000000000000000000000000000000000164ffffffffff16919050565b614af2575064ffffffffff610e10614aaf565b614b0063ffffffff916144ad565b6385884ce360e01b5f521660045261038460245260445ffd5b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b9060606001916001600160401b0380825116166001600160401b0319855416178455614bce838060801b0360208301511685614b4b565b614be56001600160401b0360408301511685614b74565b0151910155565b903590601e19813603018212156108de57018035906001600160401b0382116108de576020019160608202360383136108de57565b9190811015613293576060020190565b3560ff811681036108de5790565b80546001600160801b031660809290921b6001600160801b031916919091179055565b90614c75614c6f826155b2565b92614d53565b80546001600160801b0393841660809190911c03928311612e6657614ca592614c9d91614c3f565b601b546144fc565b601b55565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff168111614cde57505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff1610614d1157600190565b600290565b6001600160401b0390613fc060015460401c9160061b161c1690565b60ff60015416614d445761310b61540b565b63a792dfa360e01b5f5260045ffd5b61348966ffffffffffffff614dde6001600160401b03614dd6614d75866141b2565b9291959060405198614d868a6131e7565b60018a528260208b01921682528560408b019516855260608a019760018060801b0316885260018060a01b03165f52601c60205260405f209851151560ff80198b54169116178955511687613897565b51168461363b565b516001600160801b031682614c3f565b90614df960136152ad565b601393919354936001600160401b038086169560401c169460ff819416614e2e575b5082039084039181111502928111150290565b614e4d919350614e4290600a8104906144fc565b94600a8104906144fc565b93915f614e1b565b90612d57614e9991836001600160401b03614e82614e7d614e7660136152ad565b94906133c2565b61519a565b166001600160401b031960145416176014556133c2565b60148054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055614ecb4261519a565b601454906001600160401b0360801b9060801b16906001600160401b0360801b191617601455610e1042045f526015602052614f0c60405f209182546133c2565b9055565b614f57614f286001600160401b03612d3460136152ad565b166001600160401b031960145416176014556001600160401b0360135460401c1690818082109118021861519a565b60148054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055614f894261519a565b60148054600160801b600160c01b03191660809290921b600160801b600160c01b0316919091179055610e1042045f526015602052565b916040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af19060015f5114821615615020575b604052156150005750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b90600181151661496457823b15153d15161690614ff5565b91908110156132935760051b8101359060de19813603018212156108de570190565b903590601e19813603018212156108de57018035906001600160401b0382116108de576020019181360383136108de57565b9060038110156132935760051b81013590603e19813603018212156108de570190565b6040516370a0823160e01b81523060048201526020816024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115612ed6575f91615105575090565b90506020813d60201161512c575b8161512060209383613202565b810103126108de575190565b3d9150615113565b814710615183575f808093819382604051615150602082613202565b526001600160a01b03165af11561516357565b3d15615174576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b6001600160401b0381116151b4576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6014546001600160401b038160801c16916152136151e984426144fc565b63ffffffff615208601354926001600160401b038460401c16906133cf565b9160801c16906144be565b6001600160401b038360401c16908103908111150290610e10804204940492601961523e85876144fc565b10156152a4579293926001600160401b03165b84841180615299575b1561529257601819840190848211612e6657615282915f52601560205260405f2054906144fc565b928015612e66575f190192615251565b9350909150565b50601984101561525a565b505f9350909150565b6001810154906001600160401b038260801c16926152ec6152ce85426144fc565b63ffffffff6152088554926001600160401b038460401c16906133cf565b6001600160401b038460401c16908103908111150290610e10804204950493601961531786886144fc565b1015615383579394600293909301936001600160401b03165b85841180615378575b1561537057601819840190848211612e6657615360915f528560205260405f2054906144fc565b928015612e66575f190192615330565b945091509150565b506019841015615339565b5092509250505f9190565b156153fe5760405163a3b1b31d60e01b815260208160048160645afa8015612ed6575f906153c5575b6001600160401b0391501690565b506020813d6020116153f6575b816153df60209383613202565b810103126108de576001600160401b0390516153b7565b3d91506153d2565b6001600160401b03431690565b60ff60015460081c166004811015612f8d57600181141580615447575b61542f5750565b6396fe8cdd60e01b5f5261544290612f7f565b60245ffd5b506002811415615428565b61545a6150af565b908103908111150281810361546d575050565b630ffb20d760e11b5f5260045260245260445ffd5b60015460ff8116614d445760081c60ff166004811015612f8d576001810361542f5750565b6154b081615a2e565b6154b75750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b94939160549391928651870193600160581b600160f81b039060581b16600160f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b6060810160548151510491821561558d575f9260ff8251169083519161555e60a085019182519460c087019586519003913390615b88565b505192633b9aca0060e08201926001600160401b0361558260ff8651955116614d16565b160202019052525152565b505050565b80340361559c5750565b6323b18f5f60e01b5f523460045260245260445ffd5b6001600160801b0381116155cc576001600160801b031690565b6306dfcc6560e41b5f52608060045260245260445ffd5b93909291926003851015613293578460011b926156058185600d015496615cd7565b959195929092156159165750811580156158f2575b6158e85761562783614499565b6001600160401b038088169116036001600160401b038111612e66576001600160401b0316948286118060608b01526158dd57603461566887600e956144fc565b0201808952910154615679856135f5565b9160405160348702820192602085019260208301915b8582106158c0575050505050508060408801525f19840190848211612e66576020916156ba916135e1565b51910135036158aa579063ffffffff6156e992959395169081808210911802186001600160401b0385166133c2565b93815191856001600160401b0386169561570286614dee565b8198819861570f816159c2565b65ffffffffffff61571f836145b5565b169a66ffffffffffffff8760081c165f5282601601602052600160405f2054945b019d8e116158845760298b015160d01c908b5160f81c60028114908115615879575b5015801561586f575b8015615866575b6158395760ff8f9e9f16801561581d575b60018681921c161461580f578082118f8115615805575b506157cc5781600192603492039f039b601581015160601c805c602983015160d01c01905d5b019a9c90889e91615740565b93505050506020985061580097506157f69394506001600160401b039599969a915b039103614e55565b16905f19016144fc565b910152565b905082118f61579a565b9d9a600191506034906157c0565b60088f901c5f9081526016860160205260409020549550615783565b6001600160401b038f60ff61584e879261519a565b916379dd2e9b60e11b5f52166004521660245260445ffd5b508c8211615772565b508282111561576b565b60039150145f615762565b925050506020985061580097506157f69394506001600160401b039599919a969a6157ee565b60ff8463ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e602060346054852092838752019401939061568f565b505050505050505050565b5050505050505050565b506001600160401b0386166001600160401b0361590e85614499565b16111561561a565b60ff886306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60015460101c16908181108015615991575b615950575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111615948565b60ff16806159cf57505f90565b600103615a025765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f000000000000000000000000000000000000000000000000000000000000000016615a6857505f90565b8015908115615b5a575b8115615b27575b8115615af4575b8115615ac1575b8115615a91575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a87565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a80565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a79565b3081149150615a72565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9392600385101561329357600791615c7e8660011b9283600601928354906001600160401b0382169960016001603a1b038b60061c16917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b0360405193615bf8858c614b19565b60a0608086015260018060a01b0316951693169180615c1b8d60a0830190615b64565b0390a4615c636001600160401b03615c527f000000000000000000000000000000000000000000000000000000000000000061538e565b9a8160548b51041601169985614b74565b6001600160801b0391821660409190911c8216011682614b4b565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b828410615cbd575050505055565b909192948252603485825e60548083209501929190615caf565b9091821580159081615d5d575b50615d535760405192820183805b828510615d0f57603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015615d365780828092873701935b018490615cf2565b601b90826033198701875e601a6001820160158801370193615d2e565b5f92508291508190565b9050613293576001600160f81b031982358116145f615ce4565b60406001915f1990081b600160a01b5c17600160a01b5d565b9192906029601585015160601c94015160d01c91615dae8186615ecb565b615ec25780615dbe8480936144fc565b865d141580615eb2575b6143d35760ff601a5460201c1680615ea0575b615e9157615de8826155b2565b90615df285614d53565b805460801c6001600160801b0393841601928311612e66576001600160401b03604092615e427fb480212e12ceea5f4ebaf7a968459ea8e4bf0e632b814735158f3fba9c1883d39560ff94614c3f565b615e4e86601b546133c2565b601b55615e5a81615d77565b615e7d60016001603a1b03835f19615e718561519a565b011660061c169161519a565b9582855197168752602087015216941692a4565b6338db6bf160e21b5f5260045ffd5b50615eac5a8330615f20565b15615ddb565b50615ebd8285615ecb565b615dc8565b505050505f905d565b90601a549063ffffffff821691643fffffffc05a9160061b1683810460401484151715612e6657603f9004906127108201809211612e665710615f115761348992615f20565b632eea15db60e11b5f5260045ffd5b60405163a9059cbb60e01b81526001600160a01b03909116600482015260248101919091526020915f9160449183907f000000000000000000000000000000000000000000000000000000000000000090f160015f5114601f3d11163d1517169056fe29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f00fe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59860a0806040523460455760643b15156080525f80546001600160a01b03191633179055610a51908161004a82396080518181816102660152818161046901526105640152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146107f95780630bb4b6aa146107605780632002e18d146104b357806338871b8a146103495780635e280f1114610322578063c9d71ed6146101ef578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca57610089610824565b5f54906001600160a01b03821633036100b7576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576100e7610824565b6024356001600160401b0381116100ca5761010690369060040161083a565b909161011182610906565b9061011f6040519283610899565b82825261012b83610906565b6020830190601f19013682376001600160a01b03909116905f5b848110156101a257825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018e5760206001938701015201610145565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101cd575050500390f35b82516001600160401b03168452859450602093840193909201916001016101bf565b346100ca5760403660031901126100ca57610208610824565b5f5460243591906001600160a01b031633036100b75760018060a01b031690815f52600260205260405f20825f52600160205260405f20825f526020526001600160401b0360405f20541661030b5780546102f8576001919261028a7f000000000000000000000000000000000000000000000000000000000000000061091d565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526102e8606083610899565b8219915190201691161790555f80f35b82631b4178cb60e31b5f5260045260245ffd5b50906315f7619f60e11b5f5260045260245260445ffd5b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca57610362610824565b6044356001600160401b0381116100ca5761038190369060040161083a565b5f54909291906001600160a01b031633036100b75760018060a01b03821690815f5260026020526103b560405f20936108ba565b602435036104a057604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca57826040916104579360051b80918484013781010301601f198101835282610899565b51902090556001600160401b0361048d7f000000000000000000000000000000000000000000000000000000000000000061091d565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576104cc610824565b6024356001600160401b0381116100ca578036039160806003198401126100ca575f5460443593606435916001600160a01b031633036100b75760048401356001600160a01b038116959093908685036100ca57865f52600260205260405f20875f52600160205260405f20825f526020526001600160401b0360405f205416610749576044870135815403610736576001906105887f000000000000000000000000000000000000000000000000000000000000000061091d565b895f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526105e6606083610899565b82199151902016911617905560248501358042101561072457506001600160a01b0316851415938461062f575b5050505061061d57005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576106738484836109a5565b5060048195929510156107105786901594856106fd575b505083156106a2575b50505090501582808080610613565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161680838080610693565b6001600160a01b0316149350858761068a565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b50866315f7619f60e11b5f5260045260245260445ffd5b346100ca5760203660031901126100ca57610779610824565b5f604080516107878161086a565b828152826020820152015260018060a01b03165f526002602052606060405f206040516107b38161086a565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca57602061081c610817610824565b6108ba565b604051908152f35b600435906001600160a01b03821682036100ca57565b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b606081019081106001600160401b0382111761088557604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761088557604052565b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b03191682840152918152610900606082610899565b51902090565b6001600160401b0381116108855760051b60200190565b156109985760405163a3b1b31d60e01b815260208160048160645afa801561098d575f90610954575b6001600160401b0391501690565b506020813d602011610985575b8161096e60209383610899565b810103126100ca576001600160401b039051610946565b3d9150610961565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036109cf576109c89250602081013591604082359201355f1a906109d9565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610a46579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561098d575f516001600160a01b03811615610a3c57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106d857612810803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611e4590816109ab82396080518181816104630152611795015260a051816107a50152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206127f05f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206127f05f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461122957806318cb2b18146111e4578063200d2ed214610d94578063258ae58214610d5857806326eb0f4a14610c9257806342cde4e814610c6f578063452a932014610c4757806346f0975a14610bc55780634cdb99ea14610a6a578063562aa20114610a305780637beca40814610a015780638a0dac4a146109d3578063967fee29146109ad578063b2fe131e146106cb578063ba90435f146105ce578063bc5a537714610592578063bea2080114610562578063c4d252f5146104f2578063cd5ad4c514610487578063d33219b414610447578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a13636611484565b6020815191012033306118c8565b6101b88461135b565b936101c6604051958661133a565b8452602084019460240190855b8183106104275750505082519360038310801561041e575b8015610411575b6103fa575f5b60035481101561025757600354811015610243575f516020611de55f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103925750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038057508351906001600160401b03821161036c57600160401b821161036c5760035482600355808310610341575b5060035f5260205f205f5b838110610324576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906103199083018c6112ad565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102c0565b60035f52828060205f20019103905f5b82811061035f5750506102b5565b5f82820155600101610351565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103a48389611372565b51166001600160a01b0390911610156103eb5760016001600160a01b036103cb8389611372565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104a0611281565b6104ad6101a13636611484565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061054d575b61053a5761052681611a47565b505f516020611e255f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610519565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105c66020916105bd611297565b604435916114c7565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106c2576105fe6001611386565b906001600160a01b0361061082611386565b541633036106af576001600160401b0361062c61063692611386565b5460a01c16611a05565b546001600160a01b03811615159081610677575b50610668571561065f5761065d336115ed565b005b61065d33611934565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c1662127500810180911161069b574211158261064a565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105fe5f611386565b34610131576040366003190112610131576106e4611281565b6024356001600160401b03811161013157610703903690600401611254565b5f549092906001600160a01b0316330361099a576001600160401b03831161036c57601f19601f8401169160405161073e602085018261133a565b8481526020810136868401116101315761076791868483375f60208883010152519020836119d5565b9361077185611bac565b15610987576040600754116109785781356001600160e01b03198116949060048310610958575b506107a161178e565b93867f000000000000000000000000000000000000000000000000000000000000000015610950575060405163a3b1b31d60e01b81529460208660048160645afa80156109455788965f91610910575b50915b604051916108018361131f565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108ae61178e565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161093d575b8161092c6020938361133a565b8101031261013157879551896107f1565b3d915061091f565b6040513d5f823e3d90fd5b9443916107f4565b6001600160e01b0319600484900360031b81901b90911616945086610798565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761065d6109c9611281565b60243590336118c8565b346101315760203660031901126101315761065d6109ef611281565b6109fc6101a13636611484565b611934565b346101315760203660031901126101315760043560028110156101315780610a2b61065d9261172e565b61187a565b34610131576020366003190112610131576001600160a01b03610a51611281565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610a8f611297565b604435916064356001600160401b03811161013157610ab2903690600401611254565b90610abc8361172e565b84421015610bb257610ad484958495610ad9956114c7565b6113b1565b610ae161178e565b916001610aed83611386565b5460e01c0163ffffffff811161069b5760405191610b0a83611304565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b3c84611386565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610ba061178e565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301915f516020611de55f395f51905f5291905b818110610c2857610c2485610c108187038261133a565b6040519182916020835260208301906112ad565b0390f35b82546001600160a01b0316845260209093019260019283019201610bf9565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610cab611281565b60243580151590818103610131575f546001600160a01b0316330361099a576001546001600160a01b0393841693168314610d455715610d3657610cee82611b41565b505b602060055411610d275760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d3f82611c74565b50610cf0565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610d8b61065d913690600401611254565b906004356113b1565b34610131575f36600319011261013157604051610db0816112e9565b5f81525f60208201525f604082015260608082015260606080820152604090815190610ddc838361133a565b5f5b8381106111bf575060a00152805180816020600754928381520160075f5260205f20925f5b8181106111a6575050610e189250038261133a565b805191610e248361135b565b92610e318251948561133a565b808452610e40601f199161135b565b015f5b8181106111735750505f5b8251811015610ed65780610e6460019285611372565b515f526009602052825f206001600160401b036002855192610e858461131f565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610ec48287611372565b52610ecf8186611372565b5001610e4e565b83828051908082018281106001600160401b0382111761036c5781525f8052600a602052805f20815190610f0982611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f4882611304565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f5260205f20905f5b81811061115d5750505081610fc491038261133a565b835194610fd0866112e9565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b81811061113b575050505192601f198582030160a0860152602080855192838152019401905f5b8181106110d5575050505160c08401905f915b6002831061108f57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff1682860152879650600190930192919091019060600161107f565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a0909601959092019160010161106c565b82516001600160a01b0316875288975060209687019690920191600101611045565b8254845260209093019260019283019201610fae565b60209083516111818161131f565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e43565b8454835260019485019486945060209093019201610e03565b60209084516111cd81611304565b5f81525f838201525f868201528185015201610dde565b34610131575f366003190112610131575f546001600160a01b031633141580611214575b61053a5761065d61166c565b506001546001600160a01b0316331415611208565b34610131575f366003190112610131576002546001600160a01b031633036106af5761065d336115ed565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106112ca5750505090565b82516001600160a01b03168452602093840193909201916001016112bd565b60c081019081106001600160401b0382111761036c57604052565b606081019081106001600160401b0382111761036c57604052565b60a081019081106001600160401b0382111761036c57604052565b90601f801991011681019081106001600160401b0382111761036c57604052565b6001600160401b03811161036c5760051b60200190565b80518210156102435760209160051b010190565b600281101561139d575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114715760015460a01c60ff166041840481811061145c5750505f905f915b8483106113e2575050505050565b6041830180841161069b5785106101315761140e90611405604185870185611aad565b90939193611ae1565b6001600160a01b0382811691168111156103eb57805f52600460205260ff60405f2054161561144a5750916041810180911161069b57916113d4565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161036c576040516114ac601f8301601f19166020018261133a565b809382825282116101315781815f9384602080950137010152565b91906114d283611386565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561139d57604295604086015260018060a01b03166060850152608084015260a083015260a0825261153a60c08361133a565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115cc60c08261133a565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561165d576001546001600160a01b03168114610380575f80546001600160a01b0319168217905561162761166c565b61162f6117ef565b611637611834565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106117155750506116cc9250038361133a565b5f5b825181101561171057806116ed6116e760019386611372565b51611a47565b506116f88185611372565b515f516020611e255f395f51905f525f80a2016116ce565b509050565b84548352600194850194879450602090930192016116b7565b600281101561139d57801580611779575b6117665760011480611752575b61099a57565b505f546001600160a01b031633141561174c565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561173f565b63ffffffff7f000000000000000000000000000000000000000000000000000000000000000016420180421161069b576001600160401b0381116117d8576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118005f611386565b541615611832576118105f611386565b80546001600160a01b03191690555f5f516020611e055f395f51905f528180a2565b565b61183e6001611386565b546001600160a01b031615611832576118576001611386565b80546001600160a01b031916905560015f516020611e055f395f51905f525f80a2565b6001600160a01b0361188b82611386565b5416156118c55761189b81611386565b80546001600160a01b0319169055600281101561139d575f516020611e055f395f51905f525f80a2565b50565b5f546001600160a01b03928316949392168403611921576118ea9293506119d5565b6118fb6118f682611a47565b611a05565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561165d575f546001600160a01b0316811480156119bf575b80156119aa575b61038057600180546001600160a01b0319168217905561197c6117ef565b611984611834565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f2054151561195e565b50805f52600460205260ff60405f205416611957565b604080516001600160a01b03909216602083019081528282019390935281526119ff60608261133a565b51902090565b804210611a355762127500810180911161069b57804211611a235750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611a5182611d39565b15611a8557815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611ad757611ad09250602081013591604082359201355f1a90611bfc565b9192909190565b50505f9160029190565b600481101561139d5780611af3575050565b60018103611b0a5763f645eedf60e01b5f5260045ffd5b60028103611b25575063fce698f760e01b5f5260045260245ffd5b600314611b2f5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611ba757600554600160401b81101561036c57611b90611b7a8260018594016005556005611a98565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611ba757600754600160401b81101561036c57611be5611b7a8260018594016007556007611a98565b9055600754905f52600860205260405f2055600190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611c69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610945575f516001600160a01b03811615611c5f57905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611d33575f19810181811161069b576005545f1981019190821161069b57818103611cfb575b5050506005548015611ce7575f1901611cc4816005611a98565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611d1d611d0c611b7a936005611a98565b90549060031b1c9283926005611a98565b90555f52600660205260405f20555f8080611caa565b50505f90565b5f818152600860205260409020548015611d33575f19810181811161069b576007545f1981019190821161069b57818103611dac575b5050506007548015611ce7575f1901611d89816007611a98565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611dce611dbd611b7a936007611a98565b90549060031b1c9283926007611a98565b90555f52600860205260405f20555f8080611d6f56fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfbbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb707b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
}

// Vault is an auto generated Go binding around an Ethereum contract.
type Vault struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Vault) GetABI() abi.ABI {
	return c.abi
}

// NewVault creates a new instance of Vault.
func NewVault() *Vault {
	parsed, err := VaultMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Vault{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Vault) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,address,uint48[3],uint32[3],uint8,uint32,bool,(uint64,uint64,uint32),(uint48,uint64[3],address),(address,address,address[],address[],uint8,uint32)) config, address dollar, uint32 payoutGas) returns()
func (vault *Vault) PackConstructor(config Config, dollar common.Address, payoutGas uint32) []byte {
	enc, err := vault.abi.Pack("", config, dollar, payoutGas)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) PackAllowance() []byte {
	enc, err := vault.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) TryPackAllowance() ([]byte, error) {
	return vault.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := vault.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) PackBacking() []byte {
	enc, err := vault.abi.Pack("backing")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) TryPackBacking() ([]byte, error) {
	return vault.abi.Pack("backing")
}

// UnpackBacking is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc9503fe2.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) UnpackBacking(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("backing", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := vault.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return vault.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function close(address newSuccessor) returns()
func (vault *Vault) PackClose(newSuccessor common.Address) []byte {
	enc, err := vault.abi.Pack("close", newSuccessor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function close(address newSuccessor) returns()
func (vault *Vault) TryPackClose(newSuccessor common.Address) ([]byte, error) {
	return vault.abi.Pack("close", newSuccessor)
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) PackCursors() []byte {
	enc, err := vault.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) TryPackCursors() ([]byte, error) {
	return vault.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) UnpackCursors(data []byte) ([3]Tally, error) {
	out, err := vault.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackDebtOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd283e75f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) PackDebtOf(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("debtOf", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDebtOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd283e75f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) TryPackDebtOf(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("debtOf", creditor)
}

// DebtOfOutput serves as a container for the return parameters of contract
// method DebtOf.
type DebtOfOutput struct {
	Amount   *big.Int
	Payments *big.Int
	PaidAt   uint64
}

// UnpackDebtOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd283e75f.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) UnpackDebtOf(data []byte) (DebtOfOutput, error) {
	out, err := vault.abi.Unpack("debtOf", data)
	outstruct := new(DebtOfOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Amount = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.Payments = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	outstruct.PaidAt = *abi.ConvertType(out[2], new(uint64)).(*uint64)
	return *outstruct, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := vault.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return vault.abi.Pack("deliver", attestations, runs)
}

// PackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (vault *Vault) PackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) []byte {
	enc, err := vault.abi.Pack("deliverPart", attestations, runs, limit)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (vault *Vault) TryPackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) ([]byte, error) {
	return vault.abi.Pack("deliverPart", attestations, runs, limit)
}

// PackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) PackDeposit(order IVaultDeposit) []byte {
	enc, err := vault.abi.Pack("deposit", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) TryPackDeposit(order IVaultDeposit) ([]byte, error) {
	return vault.abi.Pack("deposit", order)
}

// PackDepositDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ff6140.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) PackDepositDigest(order IVaultDeposit, authorization Authorization) []byte {
	enc, err := vault.abi.Pack("depositDigest", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ff6140.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) TryPackDepositDigest(order IVaultDeposit, authorization Authorization) ([]byte, error) {
	return vault.abi.Pack("depositDigest", order, authorization)
}

// UnpackDepositDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf1ff6140.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) UnpackDepositDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("depositDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd124365.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositFor((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization, bytes tokenSignature) payable returns()
func (vault *Vault) PackDepositFor(order IVaultDeposit, authorization Authorization, tokenSignature []byte) []byte {
	enc, err := vault.abi.Pack("depositFor", order, authorization, tokenSignature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd124365.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositFor((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization, bytes tokenSignature) payable returns()
func (vault *Vault) TryPackDepositFor(order IVaultDeposit, authorization Authorization, tokenSignature []byte) ([]byte, error) {
	return vault.abi.Pack("depositFor", order, authorization, tokenSignature)
}

// PackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7b429236.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders, bytes32 sequence) payable returns()
func (vault *Vault) PackDepositMany(orders []IVaultDeposit, sequence [32]byte) []byte {
	enc, err := vault.abi.Pack("depositMany", orders, sequence)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7b429236.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders, bytes32 sequence) payable returns()
func (vault *Vault) TryPackDepositMany(orders []IVaultDeposit, sequence [32]byte) ([]byte, error) {
	return vault.abi.Pack("depositMany", orders, sequence)
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) PackEpoch() []byte {
	enc, err := vault.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) TryPackEpoch() ([]byte, error) {
	return vault.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) UnpackEpoch(data []byte) (uint64, error) {
	out, err := vault.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) PackFeeFor(amount *big.Int) []byte {
	enc, err := vault.abi.Pack("feeFor", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) TryPackFeeFor(amount *big.Int) ([]byte, error) {
	return vault.abi.Pack("feeFor", amount)
}

// UnpackFeeFor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xad6f49a3.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) UnpackFeeFor(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("feeFor", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) PackGovernance() []byte {
	enc, err := vault.abi.Pack("governance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) TryPackGovernance() ([]byte, error) {
	return vault.abi.Pack("governance")
}

// UnpackGovernance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5aa6e675.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) UnpackGovernance(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("governance", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handOver(bytes endorsements) returns()
func (vault *Vault) PackHandOver(endorsements []byte) []byte {
	enc, err := vault.abi.Pack("handOver", endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handOver(bytes endorsements) returns()
func (vault *Vault) TryPackHandOver(endorsements []byte) ([]byte, error) {
	return vault.abi.Pack("handOver", endorsements)
}

// PackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) PackHandoverDigest() []byte {
	enc, err := vault.abi.Pack("handoverDigest")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) TryPackHandoverDigest() ([]byte, error) {
	return vault.abi.Pack("handoverDigest")
}

// UnpackHandoverDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x223b4b0f.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) UnpackHandoverDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("handoverDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) PackHourlySpending() []byte {
	enc, err := vault.abi.Pack("hourlySpending")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) TryPackHourlySpending() ([]byte, error) {
	return vault.abi.Pack("hourlySpending")
}

// UnpackHourlySpending is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x022c8cab.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) UnpackHourlySpending(data []byte) ([25]*big.Int, error) {
	out, err := vault.abi.Unpack("hourlySpending", data)
	if err != nil {
		return *new([25]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([25]*big.Int)).(*[25]*big.Int)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) PackLowerCaps(limits CapLimits) []byte {
	enc, err := vault.abi.Pack("lowerCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) TryPackLowerCaps(limits CapLimits) ([]byte, error) {
	return vault.abi.Pack("lowerCaps", limits)
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) PackOutbox() []byte {
	enc, err := vault.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) TryPackOutbox() ([]byte, error) {
	return vault.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := vault.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) PackOwed(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("owed", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) TryPackOwed(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("owed", creditor)
}

// UnpackOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdf18e047.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) UnpackOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("owed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (vault *Vault) PackPause() []byte {
	enc, err := vault.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (vault *Vault) TryPackPause() ([]byte, error) {
	return vault.abi.Pack("pause")
}

// PackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (vault *Vault) PackPauseUnlessResumed(resumedAt uint64) []byte {
	enc, err := vault.abi.Pack("pauseUnlessResumed", resumedAt)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (vault *Vault) TryPackPauseUnlessResumed(resumedAt uint64) ([]byte, error) {
	return vault.abi.Pack("pauseUnlessResumed", resumedAt)
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) PackPaused() []byte {
	enc, err := vault.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) TryPackPaused() ([]byte, error) {
	return vault.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) UnpackPaused(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) PackPayDebt(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("payDebt", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) TryPackPayDebt(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("payDebt", creditor)
}

// PackPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc05c1bf7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) PackPayoutRules() []byte {
	enc, err := vault.abi.Pack("payoutRules")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc05c1bf7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) TryPackPayoutRules() ([]byte, error) {
	return vault.abi.Pack("payoutRules")
}

// UnpackPayoutRules is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc05c1bf7.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) UnpackPayoutRules(data []byte) (IVaultPayoutRules, error) {
	out, err := vault.abi.Unpack("payoutRules", data)
	if err != nil {
		return *new(IVaultPayoutRules), err
	}
	out0 := *abi.ConvertType(out[0], new(IVaultPayoutRules)).(*IVaultPayoutRules)
	return out0, nil
}

// PackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) PackPhase() []byte {
	enc, err := vault.abi.Pack("phase")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) TryPackPhase() ([]byte, error) {
	return vault.abi.Pack("phase")
}

// UnpackPhase is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb1c9fe6e.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) UnpackPhase(data []byte) (uint8, error) {
	out, err := vault.abi.Unpack("phase", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) PackPredecessor() []byte {
	enc, err := vault.abi.Pack("predecessor")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) TryPackPredecessor() ([]byte, error) {
	return vault.abi.Pack("predecessor")
}

// UnpackPredecessor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb719d032.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) UnpackPredecessor(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("predecessor", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function references() view returns(address)
func (vault *Vault) PackReferences() []byte {
	enc, err := vault.abi.Pack("references")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function references() view returns(address)
func (vault *Vault) TryPackReferences() ([]byte, error) {
	return vault.abi.Pack("references")
}

// UnpackReferences is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6d8a3fd9.
//
// Solidity: function references() view returns(address)
func (vault *Vault) UnpackReferences(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("references", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) PackRemote() []byte {
	enc, err := vault.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) TryPackRemote() ([]byte, error) {
	return vault.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) UnpackRemote(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) PackRemoteChainId() []byte {
	enc, err := vault.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) TryPackRemoteChainId() ([]byte, error) {
	return vault.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) PackRemoteToken() []byte {
	enc, err := vault.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) TryPackRemoteToken() ([]byte, error) {
	return vault.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9f5f70a2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) PackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) []byte {
	enc, err := vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9f5f70a2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) TryPackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) ([]byte, error) {
	return vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId) returns()
func (vault *Vault) PackResume(pauseId uint64) []byte {
	enc, err := vault.abi.Pack("resume", pauseId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId) returns()
func (vault *Vault) TryPackResume(pauseId uint64) ([]byte, error) {
	return vault.abi.Pack("resume", pauseId)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) PackSetCaps(limits CapLimits) []byte {
	enc, err := vault.abi.Pack("setCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) TryPackSetCaps(limits CapLimits) ([]byte, error) {
	return vault.abi.Pack("setCaps", limits)
}

// PackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (vault *Vault) PackSetCheckpointSize(size uint32) []byte {
	enc, err := vault.abi.Pack("setCheckpointSize", size)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (vault *Vault) TryPackSetCheckpointSize(size uint32) ([]byte, error) {
	return vault.abi.Pack("setCheckpointSize", size)
}

// PackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (vault *Vault) PackSetConfirmations(newConfirmations [3]uint32) []byte {
	enc, err := vault.abi.Pack("setConfirmations", newConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (vault *Vault) TryPackSetConfirmations(newConfirmations [3]uint32) ([]byte, error) {
	return vault.abi.Pack("setConfirmations", newConfirmations)
}

// PackSetPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64e2ddf8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPayoutRules((uint32,bool) rules) returns()
func (vault *Vault) PackSetPayoutRules(rules IVaultPayoutRules) []byte {
	enc, err := vault.abi.Pack("setPayoutRules", rules)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64e2ddf8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPayoutRules((uint32,bool) rules) returns()
func (vault *Vault) TryPackSetPayoutRules(rules IVaultPayoutRules) ([]byte, error) {
	return vault.abi.Pack("setPayoutRules", rules)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (vault *Vault) PackSetTerms(newTerms Terms) []byte {
	enc, err := vault.abi.Pack("setTerms", newTerms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (vault *Vault) TryPackSetTerms(newTerms Terms) ([]byte, error) {
	return vault.abi.Pack("setTerms", newTerms)
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) PackStatus() []byte {
	enc, err := vault.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) TryPackStatus() ([]byte, error) {
	return vault.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) UnpackStatus(data []byte) (IEndpointStatus, error) {
	out, err := vault.abi.Unpack("status", data)
	if err != nil {
		return *new(IEndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IEndpointStatus)).(*IEndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) PackSweepFees() []byte {
	enc, err := vault.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) TryPackSweepFees() ([]byte, error) {
	return vault.abi.Pack("sweepFees")
}

// PackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (vault *Vault) PackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) []byte {
	enc, err := vault.abi.Pack("takeOver", hourlySpent, burstSpent)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (vault *Vault) TryPackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) ([]byte, error) {
	return vault.abi.Pack("takeOver", hourlySpent, burstSpent)
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (vault *Vault) PackToken() []byte {
	enc, err := vault.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (vault *Vault) TryPackToken() ([]byte, error) {
	return vault.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (vault *Vault) UnpackToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) PackTotalOwed() []byte {
	enc, err := vault.abi.Pack("totalOwed")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) TryPackTotalOwed() ([]byte, error) {
	return vault.abi.Pack("totalOwed")
}

// UnpackTotalOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe7fa9f7d.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) UnpackTotalOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("totalOwed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) PackVoidWords(lane uint8, index uint64, count *big.Int) []byte {
	enc, err := vault.abi.Pack("voidWords", lane, index, count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) TryPackVoidWords(lane uint8, index uint64, count *big.Int) ([]byte, error) {
	return vault.abi.Pack("voidWords", lane, index, count)
}

// UnpackVoidWords is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7684e95a.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) UnpackVoidWords(data []byte) ([]*big.Int, error) {
	out, err := vault.abi.Unpack("voidWords", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// VaultCapsSet represents a CapsSet event raised by the Vault contract.
type VaultCapsSet struct {
	Limits CapLimits
	Raw    *types.Log // Blockchain specific contextual infos
}

const VaultCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (VaultCapsSet) ContractEventName() string {
	return VaultCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet((uint64,uint64,uint32) limits)
func (vault *Vault) UnpackCapsSetEvent(log *types.Log) (*VaultCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCapsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultCheckpointSizeSet represents a CheckpointSizeSet event raised by the Vault contract.
type VaultCheckpointSizeSet struct {
	Size uint32
	Raw  *types.Log // Blockchain specific contextual infos
}

const VaultCheckpointSizeSetEventName = "CheckpointSizeSet"

// ContractEventName returns the user-defined event name.
func (VaultCheckpointSizeSet) ContractEventName() string {
	return VaultCheckpointSizeSetEventName
}

// UnpackCheckpointSizeSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CheckpointSizeSet(uint32 size)
func (vault *Vault) UnpackCheckpointSizeSetEvent(log *types.Log) (*VaultCheckpointSizeSet, error) {
	event := "CheckpointSizeSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCheckpointSizeSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultClosed represents a Closed event raised by the Vault contract.
type VaultClosed struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultClosedEventName = "Closed"

// ContractEventName returns the user-defined event name.
func (VaultClosed) ContractEventName() string {
	return VaultClosedEventName
}

// UnpackClosedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Closed(address indexed successor)
func (vault *Vault) UnpackClosedEvent(log *types.Log) (*VaultClosed, error) {
	event := "Closed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultClosed)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultConfirmationsSet represents a ConfirmationsSet event raised by the Vault contract.
type VaultConfirmationsSet struct {
	Confirmations [3]uint32
	Raw           *types.Log // Blockchain specific contextual infos
}

const VaultConfirmationsSetEventName = "ConfirmationsSet"

// ContractEventName returns the user-defined event name.
func (VaultConfirmationsSet) ContractEventName() string {
	return VaultConfirmationsSetEventName
}

// UnpackConfirmationsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ConfirmationsSet(uint32[3] confirmations)
func (vault *Vault) UnpackConfirmationsSetEvent(log *types.Log) (*VaultConfirmationsSet, error) {
	event := "ConfirmationsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultConfirmationsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtPaid represents a DebtPaid event raised by the Vault contract.
type VaultDebtPaid struct {
	Creditor       common.Address
	Amount         *big.Int
	Remaining      *big.Int
	Payment        *big.Int
	PreviousPaidAt uint64
	Raw            *types.Log // Blockchain specific contextual infos
}

const VaultDebtPaidEventName = "DebtPaid"

// ContractEventName returns the user-defined event name.
func (VaultDebtPaid) ContractEventName() string {
	return VaultDebtPaidEventName
}

// UnpackDebtPaidEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtPaid(address indexed creditor, uint256 amount, uint128 remaining, uint56 payment, uint64 previousPaidAt)
func (vault *Vault) UnpackDebtPaidEvent(log *types.Log) (*VaultDebtPaid, error) {
	event := "DebtPaid"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtPaid)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtVoided represents a DebtVoided event raised by the Vault contract.
type VaultDebtVoided struct {
	Creditor common.Address
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultDebtVoidedEventName = "DebtVoided"

// ContractEventName returns the user-defined event name.
func (VaultDebtVoided) ContractEventName() string {
	return VaultDebtVoidedEventName
}

// UnpackDebtVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtVoided(address indexed creditor, uint256 amount)
func (vault *Vault) UnpackDebtVoidedEvent(log *types.Log) (*VaultDebtVoided, error) {
	event := "DebtVoided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDelivered represents a Delivered event raised by the Vault contract.
type VaultDelivered struct {
	Lane       uint8
	Chunk      uint64
	Previous   Tally
	Uncredited *big.Int
	Entries    []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const VaultDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (VaultDelivered) ContractEventName() string {
	return VaultDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 indexed chunk, (uint64,uint128,uint64,bytes32) previous, uint256 uncredited, bytes entries)
func (vault *Vault) UnpackDeliveredEvent(log *types.Log) (*VaultDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDelivered)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultHandedOver represents a HandedOver event raised by the Vault contract.
type VaultHandedOver struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultHandedOverEventName = "HandedOver"

// ContractEventName returns the user-defined event name.
func (VaultHandedOver) ContractEventName() string {
	return VaultHandedOverEventName
}

// UnpackHandedOverEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event HandedOver(address indexed successor)
func (vault *Vault) UnpackHandedOverEvent(log *types.Log) (*VaultHandedOver, error) {
	event := "HandedOver"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultHandedOver)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultParked represents a Parked event raised by the Vault contract.
type VaultParked struct {
	Lane     uint8
	Chunk    uint64
	Creditor common.Address
	Number   uint64
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultParkedEventName = "Parked"

// ContractEventName returns the user-defined event name.
func (VaultParked) ContractEventName() string {
	return VaultParkedEventName
}

// UnpackParkedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Parked(uint8 indexed lane, uint64 indexed chunk, address indexed creditor, uint64 number, uint256 amount)
func (vault *Vault) UnpackParkedEvent(log *types.Log) (*VaultParked, error) {
	event := "Parked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultParked)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultPaused represents a Paused event raised by the Vault contract.
type VaultPaused struct {
	By  common.Address
	Id  uint64
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (VaultPaused) ContractEventName() string {
	return VaultPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by, uint64 id)
func (vault *Vault) UnpackPausedEvent(log *types.Log) (*VaultPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultPaused)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultPayoutRulesSet represents a PayoutRulesSet event raised by the Vault contract.
type VaultPayoutRulesSet struct {
	Rules IVaultPayoutRules
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultPayoutRulesSetEventName = "PayoutRulesSet"

// ContractEventName returns the user-defined event name.
func (VaultPayoutRulesSet) ContractEventName() string {
	return VaultPayoutRulesSetEventName
}

// UnpackPayoutRulesSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutRulesSet((uint32,bool) rules)
func (vault *Vault) UnpackPayoutRulesSetEvent(log *types.Log) (*VaultPayoutRulesSet, error) {
	event := "PayoutRulesSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultPayoutRulesSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultQueued represents a Queued event raised by the Vault contract.
type VaultQueued struct {
	Lane     uint8
	Chunk    uint64
	Sender   common.Address
	Previous Tally
	Records  []byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (VaultQueued) ContractEventName() string {
	return VaultQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64,uint128,uint64,bytes32) previous, bytes records)
func (vault *Vault) UnpackQueuedEvent(log *types.Log) (*VaultQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultQueued)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultRepaired represents a Repaired event raised by the Vault contract.
type VaultRepaired struct {
	Epoch            uint64
	Previous         [3]Tally
	PreviousRepairAt uint64
	Call             []byte
	Raw              *types.Log // Blockchain specific contextual infos
}

const VaultRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (VaultRepaired) ContractEventName() string {
	return VaultRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,uint128,uint64,bytes32)[3] previous, uint64 previousRepairAt, bytes call)
func (vault *Vault) UnpackRepairedEvent(log *types.Log) (*VaultRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultRepaired)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultResumed represents a Resumed event raised by the Vault contract.
type VaultResumed struct {
	Previous IControlsPause
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (VaultResumed) ContractEventName() string {
	return VaultResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed((uint64,uint64,uint64) previous)
func (vault *Vault) UnpackResumedEvent(log *types.Log) (*VaultResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultResumed)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultTermsSet represents a TermsSet event raised by the Vault contract.
type VaultTermsSet struct {
	Terms Terms
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (VaultTermsSet) ContractEventName() string {
	return VaultTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet((uint48,uint64[3],address) terms)
func (vault *Vault) UnpackTermsSetEvent(log *types.Log) (*VaultTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultTermsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultVoided represents a Voided event raised by the Vault contract.
type VaultVoided struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const VaultVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (VaultVoided) ContractEventName() string {
	return VaultVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number)
func (vault *Vault) UnpackVoidedEvent(log *types.Log) (*VaultVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (vault *Vault) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], vault.abi.Errors["AlreadyDeliveredInThisBlock"].ID.Bytes()[:4]) {
		return vault.UnpackAlreadyDeliveredInThisBlockError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return vault.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadConfirmations"].ID.Bytes()[:4]) {
		return vault.UnpackBadConfirmationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadFeeRecipient"].ID.Bytes()[:4]) {
		return vault.UnpackBadFeeRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadLaneLimits"].ID.Bytes()[:4]) {
		return vault.UnpackBadLaneLimitsError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return vault.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return vault.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return vault.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["CapsSpent"].ID.Bytes()[:4]) {
		return vault.UnpackCapsSpentError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ConfirmationsChangedRecently"].ID.Bytes()[:4]) {
		return vault.UnpackConfirmationsChangedRecentlyError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return vault.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return vault.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return vault.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return vault.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return vault.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LifetimeTooShort"].ID.Bytes()[:4]) {
		return vault.UnpackLifetimeTooShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return vault.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return vault.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotASuccessor"].ID.Bytes()[:4]) {
		return vault.UnpackNotASuccessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return vault.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return vault.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return vault.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotPredecessor"].ID.Bytes()[:4]) {
		return vault.UnpackNotPredecessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return vault.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingOwed"].ID.Bytes()[:4]) {
		return vault.UnpackNothingOwedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["PayoutGasTooLow"].ID.Bytes()[:4]) {
		return vault.UnpackPayoutGasTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return vault.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ResumedSince"].ID.Bytes()[:4]) {
		return vault.UnpackResumedSinceError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return vault.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeERC20FailedOperation"].ID.Bytes()[:4]) {
		return vault.UnpackSafeERC20FailedOperationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return vault.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleBacking"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleBackingError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleGas"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleGasError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["VaultCannotPay"].ID.Bytes()[:4]) {
		return vault.UnpackVaultCannotPayError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongAmountReceived"].ID.Bytes()[:4]) {
		return vault.UnpackWrongAmountReceivedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return vault.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongPause"].ID.Bytes()[:4]) {
		return vault.UnpackWrongPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongPhase"].ID.Bytes()[:4]) {
		return vault.UnpackWrongPhaseError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return vault.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroRefillTime"].ID.Bytes()[:4]) {
		return vault.UnpackZeroRefillTimeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// VaultAlreadyDeliveredInThisBlock represents a AlreadyDeliveredInThisBlock error raised by the Vault contract.
type VaultAlreadyDeliveredInThisBlock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func VaultAlreadyDeliveredInThisBlockErrorID() common.Hash {
	return common.HexToHash("0x97ede04a4d7b35e1819e8f0cc7f045ec80e0ae2566026e053f3fbeb623b4a10e")
}

// UnpackAlreadyDeliveredInThisBlockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func (vault *Vault) UnpackAlreadyDeliveredInThisBlockError(raw []byte) (*VaultAlreadyDeliveredInThisBlock, error) {
	out := new(VaultAlreadyDeliveredInThisBlock)
	if err := vault.abi.UnpackIntoInterface(out, "AlreadyDeliveredInThisBlock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultAmountOutOfRange represents a AmountOutOfRange error raised by the Vault contract.
type VaultAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func VaultAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (vault *Vault) UnpackAmountOutOfRangeError(raw []byte) (*VaultAmountOutOfRange, error) {
	out := new(VaultAmountOutOfRange)
	if err := vault.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadConfirmations represents a BadConfirmations error raised by the Vault contract.
type VaultBadConfirmations struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadConfirmations()
func VaultBadConfirmationsErrorID() common.Hash {
	return common.HexToHash("0x409c8aace68daa6b20973301176f67112d4f3d44b59634b5ff955c798cc620bf")
}

// UnpackBadConfirmationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadConfirmations()
func (vault *Vault) UnpackBadConfirmationsError(raw []byte) (*VaultBadConfirmations, error) {
	out := new(VaultBadConfirmations)
	if err := vault.abi.UnpackIntoInterface(out, "BadConfirmations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadFeeRecipient represents a BadFeeRecipient error raised by the Vault contract.
type VaultBadFeeRecipient struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadFeeRecipient()
func VaultBadFeeRecipientErrorID() common.Hash {
	return common.HexToHash("0x96fbf843f1a2ff2f8ab0fae5dbf8a9f8171055160bc1b4aa6bf580eb3bd66934")
}

// UnpackBadFeeRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadFeeRecipient()
func (vault *Vault) UnpackBadFeeRecipientError(raw []byte) (*VaultBadFeeRecipient, error) {
	out := new(VaultBadFeeRecipient)
	if err := vault.abi.UnpackIntoInterface(out, "BadFeeRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadLaneLimits represents a BadLaneLimits error raised by the Vault contract.
type VaultBadLaneLimits struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadLaneLimits()
func VaultBadLaneLimitsErrorID() common.Hash {
	return common.HexToHash("0x265d3561e30015e9d0a55c7db95289539d193d3422b45619f64ae1e37b32c1cc")
}

// UnpackBadLaneLimitsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadLaneLimits()
func (vault *Vault) UnpackBadLaneLimitsError(raw []byte) (*VaultBadLaneLimits, error) {
	out := new(VaultBadLaneLimits)
	if err := vault.abi.UnpackIntoInterface(out, "BadLaneLimits", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRecipient represents a BadRecipient error raised by the Vault contract.
type VaultBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func VaultBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (vault *Vault) UnpackBadRecipientError(raw []byte) (*VaultBadRecipient, error) {
	out := new(VaultBadRecipient)
	if err := vault.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRoute represents a BadRoute error raised by the Vault contract.
type VaultBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func VaultBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (vault *Vault) UnpackBadRouteError(raw []byte) (*VaultBadRoute, error) {
	out := new(VaultBadRoute)
	if err := vault.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgeNotPaused represents a BridgeNotPaused error raised by the Vault contract.
type VaultBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func VaultBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (vault *Vault) UnpackBridgeNotPausedError(raw []byte) (*VaultBridgeNotPaused, error) {
	out := new(VaultBridgeNotPaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgePaused represents a BridgePaused error raised by the Vault contract.
type VaultBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func VaultBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (vault *Vault) UnpackBridgePausedError(raw []byte) (*VaultBridgePaused, error) {
	out := new(VaultBridgePaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultCapTooLow represents a CapTooLow error raised by the Vault contract.
type VaultCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func VaultCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (vault *Vault) UnpackCapTooLowError(raw []byte) (*VaultCapTooLow, error) {
	out := new(VaultCapTooLow)
	if err := vault.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultCapsSpent represents a CapsSpent error raised by the Vault contract.
type VaultCapsSpent struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapsSpent()
func VaultCapsSpentErrorID() common.Hash {
	return common.HexToHash("0xf5989fd8699b37fc8f975461ef6e218ba1ad71028c46d8f2ba5463db0e0baea3")
}

// UnpackCapsSpentError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapsSpent()
func (vault *Vault) UnpackCapsSpentError(raw []byte) (*VaultCapsSpent, error) {
	out := new(VaultCapsSpent)
	if err := vault.abi.UnpackIntoInterface(out, "CapsSpent", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultConfirmationsChangedRecently represents a ConfirmationsChangedRecently error raised by the Vault contract.
type VaultConfirmationsChangedRecently struct {
	ChangedAt uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func VaultConfirmationsChangedRecentlyErrorID() common.Hash {
	return common.HexToHash("0x8afe81c8deb47e3056e71bc858512bee57564a35dd585193e693a781b6fafe50")
}

// UnpackConfirmationsChangedRecentlyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func (vault *Vault) UnpackConfirmationsChangedRecentlyError(raw []byte) (*VaultConfirmationsChangedRecently, error) {
	out := new(VaultConfirmationsChangedRecently)
	if err := vault.abi.UnpackIntoInterface(out, "ConfirmationsChangedRecently", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Vault contract.
type VaultEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func VaultEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (vault *Vault) UnpackEntryDoesNotFitLaneError(raw []byte) (*VaultEntryDoesNotFitLane, error) {
	out := new(VaultEntryDoesNotFitLane)
	if err := vault.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultFailedCall represents a FailedCall error raised by the Vault contract.
type VaultFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func VaultFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (vault *Vault) UnpackFailedCallError(raw []byte) (*VaultFailedCall, error) {
	out := new(VaultFailedCall)
	if err := vault.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultHashMismatch represents a HashMismatch error raised by the Vault contract.
type VaultHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func VaultHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (vault *Vault) UnpackHashMismatchError(raw []byte) (*VaultHashMismatch, error) {
	out := new(VaultHashMismatch)
	if err := vault.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultInsufficientBalance represents a InsufficientBalance error raised by the Vault contract.
type VaultInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func VaultInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (vault *Vault) UnpackInsufficientBalanceError(raw []byte) (*VaultInsufficientBalance, error) {
	out := new(VaultInsufficientBalance)
	if err := vault.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLaneLeftShort represents a LaneLeftShort error raised by the Vault contract.
type VaultLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func VaultLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (vault *Vault) UnpackLaneLeftShortError(raw []byte) (*VaultLaneLeftShort, error) {
	out := new(VaultLaneLeftShort)
	if err := vault.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLifetimeTooShort represents a LifetimeTooShort error raised by the Vault contract.
type VaultLifetimeTooShort struct {
	Lifetime uint32
	Minimum  uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func VaultLifetimeTooShortErrorID() common.Hash {
	return common.HexToHash("0x85884ce318447586d0da0c5380f758f190af69d3b2f02280c36a3f76990a9578")
}

// UnpackLifetimeTooShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func (vault *Vault) UnpackLifetimeTooShortError(raw []byte) (*VaultLifetimeTooShort, error) {
	out := new(VaultLifetimeTooShort)
	if err := vault.abi.UnpackIntoInterface(out, "LifetimeTooShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMalformedEntries represents a MalformedEntries error raised by the Vault contract.
type VaultMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func VaultMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (vault *Vault) UnpackMalformedEntriesError(raw []byte) (*VaultMalformedEntries, error) {
	out := new(VaultMalformedEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMissingEntries represents a MissingEntries error raised by the Vault contract.
type VaultMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func VaultMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (vault *Vault) UnpackMissingEntriesError(raw []byte) (*VaultMissingEntries, error) {
	out := new(VaultMissingEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoAttestation represents a NoAttestation error raised by the Vault contract.
type VaultNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func VaultNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (vault *Vault) UnpackNoAttestationError(raw []byte) (*VaultNoAttestation, error) {
	out := new(VaultNoAttestation)
	if err := vault.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoTransfers represents a NoTransfers error raised by the Vault contract.
type VaultNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func VaultNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (vault *Vault) UnpackNoTransfersError(raw []byte) (*VaultNoTransfers, error) {
	out := new(VaultNoTransfers)
	if err := vault.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotASuccessor represents a NotASuccessor error raised by the Vault contract.
type VaultNotASuccessor struct {
	Candidate common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASuccessor(address candidate)
func VaultNotASuccessorErrorID() common.Hash {
	return common.HexToHash("0x14c2cbd54db957adf4817a6d84de53dfffe82768f17144f0d56a47794c145cac")
}

// UnpackNotASuccessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASuccessor(address candidate)
func (vault *Vault) UnpackNotASuccessorError(raw []byte) (*VaultNotASuccessor, error) {
	out := new(VaultNotASuccessor)
	if err := vault.abi.UnpackIntoInterface(out, "NotASuccessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotAdmin represents a NotAdmin error raised by the Vault contract.
type VaultNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func VaultNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (vault *Vault) UnpackNotAdminError(raw []byte) (*VaultNotAdmin, error) {
	out := new(VaultNotAdmin)
	if err := vault.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotLower represents a NotLower error raised by the Vault contract.
type VaultNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func VaultNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (vault *Vault) UnpackNotLowerError(raw []byte) (*VaultNotLower, error) {
	out := new(VaultNotLower)
	if err := vault.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotMonitor represents a NotMonitor error raised by the Vault contract.
type VaultNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func VaultNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (vault *Vault) UnpackNotMonitorError(raw []byte) (*VaultNotMonitor, error) {
	out := new(VaultNotMonitor)
	if err := vault.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotPredecessor represents a NotPredecessor error raised by the Vault contract.
type VaultNotPredecessor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotPredecessor(address caller)
func VaultNotPredecessorErrorID() common.Hash {
	return common.HexToHash("0xff0418ed3c0728d8328046006d8d20be276619d9d96897563ea5a99bfb16e5ba")
}

// UnpackNotPredecessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotPredecessor(address caller)
func (vault *Vault) UnpackNotPredecessorError(raw []byte) (*VaultNotPredecessor, error) {
	out := new(VaultNotPredecessor)
	if err := vault.abi.UnpackIntoInterface(out, "NotPredecessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingDelivered represents a NothingDelivered error raised by the Vault contract.
type VaultNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func VaultNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (vault *Vault) UnpackNothingDeliveredError(raw []byte) (*VaultNothingDelivered, error) {
	out := new(VaultNothingDelivered)
	if err := vault.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingOwed represents a NothingOwed error raised by the Vault contract.
type VaultNothingOwed struct {
	Creditor common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingOwed(address creditor)
func VaultNothingOwedErrorID() common.Hash {
	return common.HexToHash("0x751b0fdaa408a0c7537afaf0af96a92598192bff093a0ad0f684a7c83bc223c9")
}

// UnpackNothingOwedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingOwed(address creditor)
func (vault *Vault) UnpackNothingOwedError(raw []byte) (*VaultNothingOwed, error) {
	out := new(VaultNothingOwed)
	if err := vault.abi.UnpackIntoInterface(out, "NothingOwed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultPayoutGasTooLow represents a PayoutGasTooLow error raised by the Vault contract.
type VaultPayoutGasTooLow struct {
	Minimum uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PayoutGasTooLow(uint32 minimum)
func VaultPayoutGasTooLowErrorID() common.Hash {
	return common.HexToHash("0xffda6b46d7c9a5106c82f3368ba548f92963b1914f5d2b003489f6cb126fef42")
}

// UnpackPayoutGasTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PayoutGasTooLow(uint32 minimum)
func (vault *Vault) UnpackPayoutGasTooLowError(raw []byte) (*VaultPayoutGasTooLow, error) {
	out := new(VaultPayoutGasTooLow)
	if err := vault.abi.UnpackIntoInterface(out, "PayoutGasTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Vault contract.
type VaultReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func VaultReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (vault *Vault) UnpackReentrancyGuardReentrantCallError(raw []byte) (*VaultReentrancyGuardReentrantCall, error) {
	out := new(VaultReentrancyGuardReentrantCall)
	if err := vault.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultResumedSince represents a ResumedSince error raised by the Vault contract.
type VaultResumedSince struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ResumedSince()
func VaultResumedSinceErrorID() common.Hash {
	return common.HexToHash("0xd974b5ebc98f72fe8153390222564d1015655aca1c3bf9c986b4c7c687b565bb")
}

// UnpackResumedSinceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ResumedSince()
func (vault *Vault) UnpackResumedSinceError(raw []byte) (*VaultResumedSince, error) {
	out := new(VaultResumedSince)
	if err := vault.abi.UnpackIntoInterface(out, "ResumedSince", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Vault contract.
type VaultSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func VaultSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (vault *Vault) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*VaultSafeCastOverflowedUintDowncast, error) {
	out := new(VaultSafeCastOverflowedUintDowncast)
	if err := vault.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeERC20FailedOperation represents a SafeERC20FailedOperation error raised by the Vault contract.
type VaultSafeERC20FailedOperation struct {
	Token common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeERC20FailedOperation(address token)
func VaultSafeERC20FailedOperationErrorID() common.Hash {
	return common.HexToHash("0x5274afe73c98b4749fc91ffae6b7b574e7842cb2144a159e9377a5f20b32edf9")
}

// UnpackSafeERC20FailedOperationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeERC20FailedOperation(address token)
func (vault *Vault) UnpackSafeERC20FailedOperationError(raw []byte) (*VaultSafeERC20FailedOperation, error) {
	out := new(VaultSafeERC20FailedOperation)
	if err := vault.abi.UnpackIntoInterface(out, "SafeERC20FailedOperation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultStalePlan represents a StalePlan error raised by the Vault contract.
type VaultStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func VaultStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (vault *Vault) UnpackStalePlanError(raw []byte) (*VaultStalePlan, error) {
	out := new(VaultStalePlan)
	if err := vault.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleBacking represents a TooLittleBacking error raised by the Vault contract.
type VaultTooLittleBacking struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func VaultTooLittleBackingErrorID() common.Hash {
	return common.HexToHash("0xf86ca7637f9bf1654fe6f940888d96bd50d6259f0cae437c9d55737b1b565bfe")
}

// UnpackTooLittleBackingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func (vault *Vault) UnpackTooLittleBackingError(raw []byte) (*VaultTooLittleBacking, error) {
	out := new(VaultTooLittleBacking)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleBacking", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleGas represents a TooLittleGas error raised by the Vault contract.
type VaultTooLittleGas struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleGas()
func VaultTooLittleGasErrorID() common.Hash {
	return common.HexToHash("0x5dd42bb600374752ec882c5cc10522a55f1659aecd3d4b7f69bda1d572e0426a")
}

// UnpackTooLittleGasError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleGas()
func (vault *Vault) UnpackTooLittleGasError(raw []byte) (*VaultTooLittleGas, error) {
	out := new(VaultTooLittleGas)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleGas", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultVaultCannotPay represents a VaultCannotPay error raised by the Vault contract.
type VaultVaultCannotPay struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error VaultCannotPay()
func VaultVaultCannotPayErrorID() common.Hash {
	return common.HexToHash("0xe36dafc40c08e3237bb860354e092508acaf6dfd1b6b95d5b6fc717780203b84")
}

// UnpackVaultCannotPayError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error VaultCannotPay()
func (vault *Vault) UnpackVaultCannotPayError(raw []byte) (*VaultVaultCannotPay, error) {
	out := new(VaultVaultCannotPay)
	if err := vault.abi.UnpackIntoInterface(out, "VaultCannotPay", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongAmountReceived represents a WrongAmountReceived error raised by the Vault contract.
type VaultWrongAmountReceived struct {
	Received *big.Int
	Asked    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func VaultWrongAmountReceivedErrorID() common.Hash {
	return common.HexToHash("0x1ff641ae1e10906ee8d94b5401e1d335c0cd001d74f6a2f60dad0c489583b2b2")
}

// UnpackWrongAmountReceivedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func (vault *Vault) UnpackWrongAmountReceivedError(raw []byte) (*VaultWrongAmountReceived, error) {
	out := new(VaultWrongAmountReceived)
	if err := vault.abi.UnpackIntoInterface(out, "WrongAmountReceived", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongFee represents a WrongFee error raised by the Vault contract.
type VaultWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func VaultWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (vault *Vault) UnpackWrongFeeError(raw []byte) (*VaultWrongFee, error) {
	out := new(VaultWrongFee)
	if err := vault.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongPause represents a WrongPause error raised by the Vault contract.
type VaultWrongPause struct {
	Named  uint64
	Latest uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func VaultWrongPauseErrorID() common.Hash {
	return common.HexToHash("0xe39ea23a46df01716a1b0906f6575e96c72b88e852933ff845a1a5d3be3d03a0")
}

// UnpackWrongPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func (vault *Vault) UnpackWrongPauseError(raw []byte) (*VaultWrongPause, error) {
	out := new(VaultWrongPause)
	if err := vault.abi.UnpackIntoInterface(out, "WrongPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongPhase represents a WrongPhase error raised by the Vault contract.
type VaultWrongPhase struct {
	Phase uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPhase(uint8 phase)
func VaultWrongPhaseErrorID() common.Hash {
	return common.HexToHash("0x96fe8cdd585d6e16539084786ef0330f221a01706accefe0bc861b9b7c7ccd00")
}

// UnpackWrongPhaseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPhase(uint8 phase)
func (vault *Vault) UnpackWrongPhaseError(raw []byte) (*VaultWrongPhase, error) {
	out := new(VaultWrongPhase)
	if err := vault.abi.UnpackIntoInterface(out, "WrongPhase", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Vault contract.
type VaultZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func VaultZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (vault *Vault) UnpackZeroCheckpointSizeError(raw []byte) (*VaultZeroCheckpointSize, error) {
	out := new(VaultZeroCheckpointSize)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroRefillTime represents a ZeroRefillTime error raised by the Vault contract.
type VaultZeroRefillTime struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroRefillTime()
func VaultZeroRefillTimeErrorID() common.Hash {
	return common.HexToHash("0x8d441a47b61dc6097618283aad6717aacd1766b7c05b6ead65b000745687e9c3")
}

// UnpackZeroRefillTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroRefillTime()
func (vault *Vault) UnpackZeroRefillTimeError(raw []byte) (*VaultZeroRefillTime, error) {
	out := new(VaultZeroRefillTime)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroRefillTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}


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

// IInboxRepair is an auto generated low-level Go binding around an user-defined struct.
type IInboxRepair struct {
	Epoch   uint64
	Found   [3][32]byte
	Cursors [3]Position
	Values  [3]*big.Int
	Voids   []IInboxVoidWord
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
	Bin: "0x610180806040523461045e5761143a803803809161001d8285610462565b833981019060408183031261045e5780516001600160401b03811161045e5782610048918301610485565b60208201519092906001600160401b03811161045e576100689201610485565b906040918251916100798484610462565b60018352603160f81b6020840190815281519092906001600160401b03811161036357600354600181811c91168015610454575b602082101461034557601f81116103e6575b50806020601f8211600114610382575f91610377575b508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103635760045490600182811c92168015610359575b60208310146103455781601f8493116102cf575b50602090601f8311600114610269575f9261025e575b50508160011b915f199060031b1c1916176004555b610154816104da565b61012052610161836104da565b6101405260208151910120918260e05251902080610100524660a05282519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f84528483015260608201524660808201523060a082015260a081526101cc60c082610462565b5190206080523060c05233610160819052600880546001600160a01b031916909117905551610ef49081610546823960805181610c6f015260a05181610d2c015260c05181610c39015260e05181610cbe01526101005181610ce40152610120518161056b01526101405181610594015261016051818181610108015281816103da015281816106d601526108740152f35b015190505f80610136565b60045f9081528281209350601f198516905b8181106102b7575090846001959493921061029f575b505050811b0160045561014b565b01515f1960f88460031b161c191690555f8080610291565b9293602060018192878601518155019501930161027b565b828111156101205760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020851061033d575b849392601f0160051c82900391015f5b82811061032d575050610120565b5f8183015585945060010161031f565b5f915061030f565b634e487b7160e01b5f52602260045260245ffd5b91607f169161010c565b634e487b7160e01b5f52604160045260245ffd5b90508301515f6100d5565b60035f9081528181209250601f198416905b8181106103ce575090836001949392106103b6575b5050811b016003556100e9565b8501515f1960f88460031b161c191690555f806103a9565b9192602060018192868a015181550194019201610394565b818111156100bf5760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044c575b81601f9101920160051c03905f5b82811061043f5750506100bf565b5f82820155600101610431565b5f9150610423565b90607f16906100ad565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036357604052565b81601f8201121561045e578051906001600160401b03821161036357604051926104b9601f8401601f191660200185610462565b8284526020838301011161045e57815f9260208093018386015e8301015290565b601f8151116105055760208151910151602082106104f6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde03146109ba575080630754617214610992578063095ea7b31461096c57806318160ddd1461094f5780631e9a69501461085457806323b872dd14610775578063313ce5671461075a5780633644e5151461073857806340c10f19146106ba57806370a08231146106835780637ecebe001461064b57806384b0196e1461055357806395d89b411461044757806396c1e522146103b0578063a9059cbb1461037f578063d505accf1461023a578063dd62ed3e146101ea578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a957610105610a96565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b0319166001600160a01b039290921691821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610138565b5f80fd5b346101a95760203660031901126101a9576001600160a01b036101ce610a96565b165f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a957610203610a96565b61020b610aac565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b346101a95760e03660031901126101a957610253610a96565b61025b610aac565b604435906064359260843560ff811681036101a95784421161036c5761032f6103389160018060a01b03841696875f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528a604084015260018060a01b038916606084015289608084015260a083015260c082015260c081526102fd60e082610ac2565b519020610308610c36565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df3565b90929192610e80565b6001600160a01b031684810361035557506103539350610d52565b005b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576103a561039b610a96565b6024359033610b9f565b602060405160018152f35b346101a95760403660031901126101a9576103c9610a96565b602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610432575b6101815760018060a01b03165f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b031633141561040a565b346101a9575f3660031901126101a9576040515f6004548060011c90600181168015610549575b6020831081146105355782855290811561051157506001146104b3575b6104af8361049b81850382610ac2565b604051918291602083526020830190610a72565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b8082106104f75750909150810160200161049b61048b565b9192600181602092548385880101520191019092916104df565b60ff191660208086019190915291151560051b8401909101915061049b905061048b565b634e487b7160e01b5f52602260045260245ffd5b91607f169161046e565b346101a9575f3660031901126101a9576105ef61058f7f0000000000000000000000000000000000000000000000000000000000000000610db5565b6105b87f0000000000000000000000000000000000000000000000000000000000000000610db5565b60206105fd604051926105cb8385610ac2565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610a72565b908582036040870152610a72565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061063457505050500390f35b835185528695509381019392810192600101610625565b346101a95760203660031901126101a9576001600160a01b0361066c610a96565b165f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576001600160a01b036106a4610a96565b165f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576106d3610a96565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610723575b6101815761071960209160243590610af8565b6040519015158152f35b506008546001600160a01b0316331415610706565b346101a9575f3660031901126101a9576020610752610c36565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a95761078e610a96565b610796610aac565b6001600160a01b0382165f818152600160209081526040808320338452909152902054909260443592915f1981106107d4575b506103a59350610b9f565b838110610839578415610826573315610813576103a5945f52600160205260405f2060018060a01b0333165f526020528360405f2091039055846107c9565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a95761086d610a96565b60243590337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614158061093a575b610181576001600160a01b0316801561092757805f525f60205260405f205482811061090e576020835f947fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef938587528684520360408620558060025403600255604051908152a3005b9063391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108a4565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576103a5610988610a96565b6024359033610d52565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a68575b602083108114610535578285529081156105115750600114610a0a576104af8361049b81850382610ac2565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210610a4e5750909150810160200161049b61048b565b919260018160209254838588010152019101909291610a36565b91607f16916109de565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b03821682036101a957565b602435906001600160a01b03821682036101a957565b90601f8019910116810190811067ffffffffffffffff821117610ae457604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f8181526009602052604090205490919060ff16610b99578115610b865760025490808201809211610b725760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3600190565b634e487b7160e01b5f52601160045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b50505f90565b6001600160a01b0316908115610927576001600160a01b0316918215610b8657815f525f60205260405f2054818110610c1d57817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610d29575b15610c91577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610d2360c082610ac2565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610c68565b6001600160a01b0316908115610826576001600160a01b03169182156108135760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610de45760405191610dd1604084610ac2565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411610e75579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e6a575f516001600160a01b03811615610e6057905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ee05780610e92575050565b60018103610ea95763f645eedf60e01b5f5260045ffd5b60028103610ec4575063fce698f760e01b5f5260045260245ffd5b600314610ece5750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd",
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
	Bin: "0x61016080604052346104d657602081611c12803803809161002082856104da565b8339810103126104d657516001600160a01b038116908190036104d65760405161004b6040826104da565b600f8152602081016e29ba30b73216b4b7102237b63630b960891b8152604051906100776040836104da565b600f82526e29ba30b73216b4b7102237b63630b960891b6020830152604051926100a26040856104da565b60038452621554d160ea1b6020850152604051936100c16040866104da565b60018552603160f81b60208601908152845190946001600160401b0382116103d15760035490600182811c921680156104cc575b60208310146103b35781601f849311610456575b50602090601f83116001146103f0575f926103e5575b50508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103d15760045490600182811c921680156103c7575b60208310146103b35781601f84931161033d575b50602090601f83116001146102d7575f926102cc575b50508160011b915f199060031b1c1916176004555b61019f816104fd565b610120526101ac846104fd565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a0815261021560c0826104da565b5190206080523060c05280156102b957600980546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a36116a9908161056982396080518161110f015260a051816111cc015260c051816110d9015260e0518161115e01526101005181611184015261012051816107d9015261014051816108020152f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f80610181565b60045f9081528281209350601f198516905b818110610325575090846001959493921061030d575b505050811b01600455610196565b01515f1960f88460031b161c191690555f80806102ff565b929360206001819287860151815501950193016102e9565b8281111561016b5760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b602085106103ab575b849392601f0160051c82900391015f5b82811061039b57505061016b565b5f8183015585945060010161038d565b5f915061037d565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610157565b634e487b7160e01b5f52604160045260245ffd5b015190505f8061011f565b60035f9081528281209350601f198516905b81811061043e5750908460019594939210610426575b505050811b01600355610134565b01515f1960f88460031b161c191690555f8080610418565b92936020600181928786015181550195019301610402565b828111156101095760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b602085106104c4575b849392601f0160051c82900391015f5b8281106104b4575050610109565b5f818301558594506001016104a6565b5f9150610496565b91607f16916100f5565b5f80fd5b601f909101601f19168101906001600160401b038211908210176103d157604052565b601f815111610528576020815191015160208210610519571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610e4557508063095ea7b314610e1f57806318160ddd14610e025780631a89526614610d9857806323b872dd14610cb0578063313ce56714610c955780633644e51514610c735780633f4ba83a14610c0557806340c10f1914610ae45780635a049a7014610a115780635c975abb146109ec57806370a08231146109ad578063715018a6146109525780637ecebe001461091a5780638456cb59146108b957806384b0196e146107c157806388b7ab63146106f35780638da5cb5b146106cb57806395d89b41146105bf578063a9059cbb1461058e578063d505accf14610473578063dd62ed3e14610423578063e3ee160e14610379578063e94a010214610330578063ef55bec614610289578063f2fde38b14610203578063f9f92be41461019c5763fe575a871461014f575f80fd5b3461019857602036600319011261019857602061018e61016d610f21565b6001600160a01b03165f90815260208190526040902054600160ff1b111590565b6040519015158152f35b5f80fd5b34610198576020366003190112610198576101b5610f21565b6101bd611069565b6001600160a01b03165f8181526020819052604081208054600160ff1b1790557fffa4e6181777692565cf28528fc88fd1516ea86b56da075235fa575af6a4b8559080a2005b346101985760203660031901126101985761021c610f21565b610224611069565b6001600160a01b0316801561027657600980546001600160a01b0319811683179091556001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3005b631e4fbdf760e01b5f525f60045260245ffd5b34610198576102e56102d86102ca6102ee6102e06102a636610f4d565b949996979c95839c898f93969d839c95968f8f60405196879560208701998a610fe1565b03601f198101835282610fab565b5190206111f2565b6114a0565b9092919261152d565b6001600160a01b03908116908716036103215761031f9561031a826001600160a01b0381163314611041565b6112bd565b005b631df081fd60e21b5f5260045ffd5b34610198576040366003190112610198576001600160a01b03610351610f21565b165f52600860205260405f206024355f52602052602060ff60405f2054166040519015158152f35b346101985761040c6102e561038d36610f4d565b9060409a93999294989a97959751946102e0602087017f7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a226781528d60018060a01b03169788604082015260018060a01b038a1660608201528a60808201528b60a08201528c60c08201528d60e082015260e081526102d861010082610fab565b6001600160a01b0316036103215761031f956112bd565b346101985760403660031901126101985761043c610f21565b610444610f37565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b346101985760e03660031901126101985761048c610f21565b610494610f37565b604435906064359260843560ff811681036101985784421161057b576102e56105499160018060a01b03841696875f52600760205260405f20918254926001840190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c985528a604085015260018060a01b038916606085015289608085015260a084015260c083015260c0825261053660e083610fab565b6102e060c4359360a435935190206111f2565b6001600160a01b0316848103610564575061031f935061143d565b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b34610198576040366003190112610198576105b46105aa610f21565b602435903361137b565b602060405160018152f35b34610198575f366003190112610198576040515f6004548060011c906001811680156106c1575b6020831081146106ad57828552908115610689575060011461062b575b6106278361061381850382610fab565b604051918291602083526020830190610efd565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b80821061066f57509091508101602001610613610603565b919260018160209254838588010152019101909291610657565b60ff191660208086019190915291151560051b840190910191506106139050610603565b634e487b7160e01b5f52602260045260245ffd5b91607f16916105e6565b34610198575f366003190112610198576009546040516001600160a01b039091168152602090f35b346101985760e03660031901126101985761070c610f21565b610714610f37565b6044356064356084359160a4359360c43567ffffffffffffffff8111610198573660238201121561019857806004013567ffffffffffffffff8111610198573660248284010111610198578361079d8960246107a395610793886107858e8e8e6040519a8b95602087019a8b610fe1565b03601f198101875286610fab565b01925190206111f2565b89611218565b156103215761031f9561031a826001600160a01b0381163314611041565b34610198575f3660031901126101985761085d6107fd7f0000000000000000000000000000000000000000000000000000000000000000611608565b6108267f0000000000000000000000000000000000000000000000000000000000000000611608565b602061086b604051926108398385610fab565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610efd565b908582036040870152610efd565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b8281106108a257505050500390f35b835185528695509381019392810192600101610893565b34610198575f366003190112610198576108d1611069565b6108d96115ea565b6009805460ff60a01b1916600160a01b1790556040513381527f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a25890602090a1005b34610198576020366003190112610198576001600160a01b0361093b610f21565b165f526007602052602060405f2054604051908152f35b34610198575f3660031901126101985761096a611069565b600980546001600160a01b031981169091555f906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e08280a3005b34610198576020366003190112610198576001600160a01b036109ce610f21565b165f525f602052602060018060ff1b0360405f205416604051908152f35b34610198575f36600319011261019857602060ff60095460a01c166040519015158152f35b346101985760a036600319011261019857610a2a610f21565b602435906044359060ff8216820361019857610aa56102e560405160208101907f158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a1597429825260018060a01b0385169586604083015287606083015260608252610a92608083610fab565b6102e060843593606435935190206111f2565b6001600160a01b031682036103215782610abe9161158d565b7f1cdd46ff242716cdaa72d159d339a485b3438398348d68f09d7c8c0a59353d815f80a3005b3461019857604036600319011261019857610afd610f21565b602435610b08611069565b6001600160a01b038216918215610bf257610b216115ea565b5f8080526020527fad3228b676f7d3cd4284a5443f17f1962b36e491b30a40b2405849e597ba5fb554600160ff1b1115610bdf57610b5e90611090565b60025490808201809211610bcb5760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3600254600160ff1b1115610bbc57005b6320dfe2fd60e01b5f5260045ffd5b634e487b7160e01b5f52601160045260245ffd5b63571f7b4960e01b5f525f60045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b34610198575f36600319011261019857610c1d611069565b60095460ff8160a01c1615610c645760ff60a01b19166009556040513381527f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa90602090a1005b638dfc202b60e01b5f5260045ffd5b34610198575f366003190112610198576020610c8d6110d6565b604051908152f35b34610198575f36600319011261019857602060405160068152f35b3461019857606036600319011261019857610cc9610f21565b610cd1610f37565b60443590610cde33611090565b6001600160a01b0383165f8181526001602090815260408083203384529091529020549093905f198110610d18575b506105b4935061137b565b838110610d7d578415610d6a573315610d57576105b4945f52600160205260405f2060018060a01b0333165f526020528360405f209103905584610d0d565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b3461019857602036600319011261019857610db1610f21565b610db9611069565b6001600160a01b03165f81815260208190526040812080546001600160ff1b031690557f117e3210bb9aa7d9baff172026820255c6f6c30ba8999d1c2fd88e2848137c4e9080a2005b34610198575f366003190112610198576020600254604051908152f35b34610198576040366003190112610198576105b4610e3b610f21565b602435903361143d565b34610198575f366003190112610198575f6003548060011c90600181168015610ef3575b6020831081146106ad578285529081156106895750600114610e95576106278361061381850382610fab565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210610ed957509091508101602001610613610603565b919260018160209254838588010152019101909291610ec1565b91607f1691610e69565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b038216820361019857565b602435906001600160a01b038216820361019857565b610120906003190112610198576004356001600160a01b038116810361019857906024356001600160a01b0381168103610198579060443590606435906084359060a4359060c43560ff81168103610198579060e435906101043590565b90601f8019910116810190811067ffffffffffffffff821117610fcd57604052565b634e487b7160e01b5f52604160045260245ffd5b7fd099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de881526001600160a01b039182166020820152911660408201526060810191909152608081019190915260a081019190915260c081019190915260e00190565b156110495750565b63ec442f0560e01b5f9081526001600160a01b0391909116600452602490fd5b6009546001600160a01b0316330361107d57565b63118cdaa760e01b5f523360045260245ffd5b6001600160a01b0381165f90815260208190526040902054600160ff1b11156110b65750565b63571f7b4960e01b5f9081526001600160a01b0391909116600452602490fd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614806111c9575b15611131577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a081526111c360c082610fab565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614611108565b6042906111fd6110d6565b906040519161190160f01b8352600283015260228201522090565b929190833b611269579061122c9291611646565b5060048110156112555715918261124257505090565b6001600160a01b03918216911614919050565b634e487b7160e01b5f52602160045260245ffd5b6064835f946020969460405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161690565b919395949092658000000000008782161680155f146113665765ffffffffffff6112e64261167a565b169019908183168111918261135a575b505015611343575061134194955061130e818361158d565b6001600160a01b0382167f98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a55f80a361137b565b565b8690634a931c1760e01b5f5260045260245260445ffd5b89161190505f806112f6565b65ffffffffffff6113764361167a565b6112e6565b90916001600160a01b03821691821561142a576001600160a01b038416938415610bf2576113ae6113b3926113ae6115ea565b611090565b815f525f60205260405f205481811061141157817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b6001600160a01b0316908115610d6a576001600160a01b0316918215610d575760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611522579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15611517575f516001600160a01b0381161561150d57905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015611255578061153f575050565b600181036115565763f645eedf60e01b5f5260045ffd5b60028103611571575063fce698f760e01b5f5260045260245ffd5b60031461157b5750565b6335e2f38360e21b5f5260045260245ffd5b60018060a01b0316805f52600860205260405f20825f5260205260ff60405f2054166115d5575f52600860205260405f20905f5260205260405f20600160ff19825416179055565b638f7808c160e01b5f5260045260245260445ffd5b60ff60095460a01c166115f957565b63d93c066560e01b5f5260045ffd5b60ff811690601f82116116375760405191611624604084610fab565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b9060418303611670576116699250602081013591604082359201355f1a906114a0565b9192909190565b50505f9160029190565b65ffffffffffff81116116925765ffffffffffff1690565b6306dfcc6560e41b5f52603060045260245260445ffd",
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
	Bin: "0x60c080604052346106d857612885803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611eba90816109ab82396080518181816104710152611807015260a051816107c60152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206128655f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206128655f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461128457806318cb2b181461123f578063200d2ed214610db5578063258ae58214610d7957806326eb0f4a14610cb357806342cde4e814610c90578063452a932014610c6857806346f0975a14610be65780634cdb99ea14610a8b578063562aa20114610a515780637beca40814610a225780638a0dac4a146109f4578063967fee29146109ce578063b2fe131e146106ec578063ba90435f146105ef578063bc5a5377146105b3578063bea2080114610583578063c4d252f514610500578063cd5ad4c514610495578063d33219b414610455578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a136366114df565b602081519101203330611973565b6101b8846113b6565b936101c66040519586611395565b8452602084019460240190855b8183106104355750505082519360038310801561042c575b801561041f575b610408575f5b60035481101561025757600354811015610243575f516020611e9a5f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103a05750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038e57508351906001600160401b03821161037a57600160401b821161037a57816003548160035580821061034c575b505060035f525f5b828110610322576001805460ff60a01b191660a086901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819088906103179083018b611308565b9060208301520390a1005b81516001600160a01b03165f516020611e9a5f395f51905f528201556020909101906001016102be565b035f5b81811061035e578391506102b6565b5f8482015f516020611e9a5f395f51905f52015560010161034f565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103b283896113cd565b51166001600160a01b0390911610156103f95760016001600160a01b036103d983896113cd565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104ae6112dc565b6104bb6101a136366114df565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061056e575b61055b5761053481611af2565b507fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610527565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105e76020916105de6112f2565b60443591611522565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106e35761061f60016113e1565b906001600160a01b03610631826113e1565b541633036106d0576001600160401b0361064d610657926113e1565b5460a01c16611ab0565b546001600160a01b03811615159081610698575b5061068957156106805761067e33611648565b005b61067e336119df565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106bc574211158261066b565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b61061f5f6113e1565b34610131576040366003190112610131576107056112dc565b6024356001600160401b038111610131576107249036906004016112af565b5f549092906001600160a01b031633036109bb576001600160401b03831161037a57601f19601f8401169160405161075f6020850182611395565b8481526020810136868401116101315761078891868483375f6020888301015251902083611a80565b9361079285611c57565b156109a8576040600754116109995781356001600160e01b03198116949060048310610979575b506107c2611800565b93867f000000000000000000000000000000000000000000000000000000000000000015610971575060405163a3b1b31d60e01b81529460208660048160645afa80156109665788965f91610931575b50915b604051916108228361137a565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108cf611800565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161095e575b8161094d60209383611395565b810103126101315787955189610812565b3d9150610940565b6040513d5f823e3d90fd5b944391610815565b6001600160e01b0319600484900360031b81901b909116169450866107b9565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761067e6109ea6112dc565b6024359033611973565b346101315760203660031901126101315761067e610a106112dc565b610a1d6101a136366114df565b6119df565b346101315760203660031901126101315760043560028110156101315780610a4c61067e926117a0565b611912565b34610131576020366003190112610131576001600160a01b03610a726112dc565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610ab06112f2565b604435916064356001600160401b03811161013157610ad39036906004016112af565b90610add836117a0565b84421015610bd357610af584958495610afa95611522565b61140c565b610b02611800565b916001610b0e836113e1565b5460e01c0163ffffffff81116106bc5760405191610b2b8361135f565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b5d846113e1565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bc1611800565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f3660031901126101315760405180602060035491828152019060035f525f516020611e9a5f395f51905f52905f5b818110610c4957610c4585610c3181870382611395565b604051918291602083526020830190611308565b0390f35b82546001600160a01b0316845260209093019260019283019201610c1a565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610ccc6112dc565b60243580151590818103610131575f546001600160a01b031633036109bb576001546001600160a01b0393841693168314610d665715610d5757610d0f82611bec565b505b602060055411610d485760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6082611d29565b50610d11565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610dac61067e9136906004016112af565b9060043561140c565b34610131575f36600319011261013157604051610dd181611344565b5f81525f60208201525f604082015260608082015260606080820152604090815190610dfd8383611395565b5f5b83811061121a575060a00152805180816020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b818110611201575050610e5692500382611395565b805191610e62836113b6565b92610e6f82519485611395565b808452610e7e601f19916113b6565b015f5b8181106111ce5750505f5b8251811015610f145780610ea2600192856113cd565b515f526009602052825f206001600160401b036002855192610ec38461137a565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610f0282876113cd565b52610f0d81866113cd565b5001610e8c565b83828051908082018281106001600160401b0382111761037a5781525f8052600a602052805f20815190610f478261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f868261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f527f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db0905f5b8181106111b8575050508161101f910382611395565b83519461102b86611344565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b818110611196575050505192601f198582030160a0860152602080855192838152019401905f5b818110611130575050505160c08401905f915b600283106110ea57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff168286015287965060019093019291909101906060016110da565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a090960195909201916001016110c7565b82516001600160a01b03168752889750602096870196909201916001016110a0565b8254845260209093019260019283019201611009565b60209083516111dc8161137a565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e81565b8454835260019485019486945060209093019201610e41565b60209084516112288161135f565b5f81525f838201525f868201528185015201610dff565b34610131575f366003190112610131575f546001600160a01b03163314158061126f575b61055b5761067e6116c7565b506001546001600160a01b0316331415611263565b34610131575f366003190112610131576002546001600160a01b031633036106d05761067e33611648565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106113255750505090565b82516001600160a01b0316845260209384019390920191600101611318565b60c081019081106001600160401b0382111761037a57604052565b606081019081106001600160401b0382111761037a57604052565b60a081019081106001600160401b0382111761037a57604052565b90601f801991011681019081106001600160401b0382111761037a57604052565b6001600160401b03811161037a5760051b60200190565b80518210156102435760209160051b010190565b60028110156113f8575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114cc5760015460a01c60ff16604184048181106114b75750505f905f915b84831061143d575050505050565b604183018084116106bc5785106101315761146990611460604185870185611b58565b90939193611b8c565b6001600160a01b0382811691168111156103f957805f52600460205260ff60405f205416156114a5575091604181018091116106bc579161142f565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161037a57604051611507601f8301601f191660200182611395565b809382825282116101315781815f9384602080950137010152565b919061152d836113e1565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a845260028610156113f857604295604086015260018060a01b03166060850152608084015260a083015260a0825261159560c083611395565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261162760c082611395565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b031680156116b8576001546001600160a01b0316811461038e575f80546001600160a01b031916821790556116826116c7565b61168a611861565b6116926118b9565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b6bffffffffffffffffffffffff60a01b600254166002556040519081826020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b81811061178757505061172b92500383611395565b5f5b8251811015611782578061174c611746600193866113cd565b51611af2565b5061175781856113cd565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161172d565b509050565b8454835260019485019487945060209093019201611716565b60028110156113f8578015806117eb575b6117d857600114806117c4575b6109bb57565b505f546001600160a01b03163314156117be565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b03163314156117b1565b63ffffffff7f00000000000000000000000000000000000000000000000000000000000000001642018042116106bc576001600160401b03811161184a576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118725f6113e1565b5416156118b7576118825f6113e1565b80546001600160a01b03191690555f7f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb8180a2565b565b6118c360016113e1565b546001600160a01b0316156118b7576118dc60016113e1565b80546001600160a01b031916905560017f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b6001600160a01b03611923826113e1565b54161561197057611933816113e1565b80546001600160a01b031916905560028110156113f8577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b039283169493921684036119cc57611995929350611a80565b6119a66119a182611af2565b611ab0565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b031680156116b8575f546001600160a01b031681148015611a6a575b8015611a55575b61038e57600180546001600160a01b03191682179055611a27611861565b611a2f6118b9565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f20541515611a09565b50805f52600460205260ff60405f205416611a02565b604080516001600160a01b0390921660208301908152828201939093528152611aaa606082611395565b51902090565b804210611ae0576212750081018091116106bc57804211611ace5750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611afc82611dee565b15611b3057815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611b8257611b7b9250602081013591604082359201355f1a90611ca7565b9192909190565b50505f9160029190565b60048110156113f85780611b9e575050565b60018103611bb55763f645eedf60e01b5f5260045ffd5b60028103611bd0575063fce698f760e01b5f5260045260245ffd5b600314611bda5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611c5257600554600160401b81101561037a57611c3b611c258260018594016005556005611b43565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611c5257600754600160401b81101561037a57611c90611c258260018594016007556007611b43565b9055600754905f52600860205260405f2055600190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611d1e579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610966575f516001600160a01b03811615611d1457905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611de8575f1981018181116106bc576005545f198101919082116106bc57818103611db0575b5050506005548015611d9c575f1901611d79816005611b43565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611dd2611dc1611c25936005611b43565b90549060031b1c9283926005611b43565b90555f52600660205260405f20555f8080611d5f565b50505f90565b5f818152600860205260409020548015611de8575f1981018181116106bc576007545f198101919082116106bc57818103611e61575b5050506007548015611d9c575f1901611e3e816007611b43565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611e83611e72611c25936007611b43565b90549060031b1c9283926007611b43565b90555f52600860205260405f20555f8080611e2456fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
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
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"burn\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"burnMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"refused\",\"type\":\"bool\"}],\"name\":\"RefusalSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"enumIMinter.SkipReason\",\"name\":\"reason\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"refund\",\"type\":\"uint64\"}],\"name\":\"Skipped\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"expected\",\"type\":\"uint256\"}],\"name\":\"WrongChain\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "19cc30336a2eb0fd9112da997e65246692",
	Bin: "0x61024060405234610d6f5761abf0803803809161001e82610240610f09565b6102403960608112610d6f5761024051906001600160401b038211610d6f57818103916102c08312610d6f576040519161018083016001600160401b03811184821017610cf557604052610240820151835261007d6102608301610f2c565b602084015261008f6102808301610f2c565b60408401526100a16102a08301610f2c565b606084015261024081016102df83011215610d6f576060936040516100c68682610f09565b6103208401908061024085018311610d6f576102c08601905b838210610ed65750506080860152610240830161033f85011215610d6f5760405161010a8782610f09565b610380850191819061024086018411610d6f57905b838210610ebe57505060a0860152516003811015610d6f5760c08501526101496103a08401610f53565b60e08501526103c08301518015158103610d6f576101008501528461019f19820112610d6f5760a09060405161017e81610eee565b61018b6103e08601610f64565b815261019a6104008601610f64565b60208201526101ac6104208601610f53565b60408201526101208601526101ff190112610d6f576040516101cd81610eee565b6101da6104408401610f40565b8152610240820161047f84011215610d6f576040516101f98682610f09565b8061024084016104c0860111610d6f576104608501905b6104c086018210610ea6575050602082015261022f6104c08401610f2c565b60408201526101408401526104e0820151916001600160401b038311610d6f5760c0818401830312610d6f576040519260c084016001600160401b03811185821017610cf55760405261028781836102400101610f2c565b845261029861026083830101610f2c565b602085015261028082820101516001600160401b038111610d6f576102ca908461024001908385610240010101610f78565b6040850152818101860161024001516001600160401b038111610d6f576102fe908461024001908385610240010101610f78565b848701526102c082820101519060ff82168203610d6f5761032c9260a0926080870152610240010101610f53565b60a08301526101608301918252610260516001600160401b038111610d6f5761035e9082610240019061024001610fe7565b610280519091906001600160401b038111610d6f5761038591610240019061024001610fe7565b60608401516001600160a01b031680610e3b57506040519161143a91828401906001600160401b03821185831017610cf5576103d36103e19386956165c9873960408452604084019061103c565b91602081840391015261103c565b03905ff08015610cea576001600160a01b0316905b60643b151560c05265ffffffffffff6080840151511665ffffffffffff6020608086015101511665ffffffffffff60406080870151015116806101205281610100528260e0528215928315610e30575b508215610e25575b5050610e165760608301516001600160a01b031660a0819052801591908215610da557505160405190612885908183016001600160401b03811184821017610cf557839261836b84396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06104f56104e08c8560408901519188015260e0870190611060565b868d0151868203601f19016080880152611060565b9460ff6080820151168286015201511691015203905ff08015610cea576001600160a01b03165b60805215610d9f5760015b6004811015610cd65761ff006001549160081b169061ff00191617600155815146148015610d8a575b610d7b5760a0516001600160a01b031680610d0957506040516109688082016001600160401b03811183821017610cf5578291617a03833903905ff08015610cea576001600160a01b03165b6101405261016081905281516101805260208201516001600160a01b038082166101a05260408401519081166101c05260c0840151909291906003811015610cd6576101e052600192838060ff81818181818130161b99161b96161b93161b928160ff60a051161b9417171717176102005261014082015165ffffffffffff81511680158015610cc2575b610c9c57506040810180516001600160a01b031615610c8d57815183546020938401805180518187015160409283015161ffff909516601087901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b0319169290921786558351600280546001600160a01b0319166001600160a01b0392909216919091179055905165ffffffffffff90921682525190925f90859085015b60038310610c6d57505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a160a08201519263ffffffff845116158015610c53575b8015610c36575b8015610c20575b610c11575f84815b8460038210610bdc575050506003556040515f815b60038210610bc2575050907fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a160a08201515f905f5b8360038210610b8d575050506004555f5b600360ff821610610b545750610100820151151561022052610120820151805160208201516001600160401b0390811691168181189082110218600a81048103818111610b405765ffffffffffff610120511611610b2e57506040015163ffffffff1615610b1f5761012082015160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b03191617171760135560e082015163ffffffff8116908115610b1057600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610ac2576040516154e190816110e8823960805181818161068a0152818161104d0152818161171501528181611d43015281816129b201528181613ea10152613fe4015260a051818181610be90152818161330d0152614f87015260c05181818161110a0152818161146501528181611a3901528181611bdf015281816124f601528181612ce1015281816132440152615120015260e051818181611dca01528181613f4e015281816143580152614ed3015261010051818181611df501528181613f790152818161438c0152614eff015261012051818181610faf01528181610fe801528181611e2301528181613f9d015281816141b201528181614e5d0152614e8f01526101405181818161031b015281816107400152818161131501528181611efc01526127be01526101605181818161029e0152818161049701528181610598015281816107a101528181610b2101528181610ce0015281816117df015281816128510152818161501d01526153a10152610180518181816102e50152613e4c01526101a0518181816109790152614fea01526101c0518181816109340152614fb701526101e05181818161205a015261208901526102005181614f330152610220518181816120c60152818161297f01528181612edc0152612efd0152f35b82516020840151610ae2918391309146916001600160a01b03169061109c565b6003821015610afc5781831b600e0155810160ff166108d7565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b739183916001600160a01b031690304661109c565b6003821015610afc5781831b60070155810160ff166107bc565b909192610bb960209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b930191016107ab565b865163ffffffff1681526020968701969185019101610774565b909192610c0860209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161075f565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff60408601511611610757565b5063ffffffff60408501511663ffffffff60208601511611610750565b5063ffffffff60208501511663ffffffff85511611610749565b83516001600160401b0316815260209384019391909201918691016106f1565b6396fbf84360e01b5f5260045ffd5b8265ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff61012051168111610627565b634e487b7160e01b5f52602160045260245ffd5b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cea575f91610d35575b5061059c565b90506020813d602011610d73575b81610d5060209383610f09565b81010312610d6f57516001600160a01b0381168103610d6f575f610d2f565b5f80fd5b3d9150610d43565b63c4c321d160e01b5f5260045ffd5b5060208201516001600160a01b031615610550565b5f610527565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cea575f91610dd4575b5061051c565b90506020813d602011610e0e575b81610def60209383610f09565b81010312610d6f57516001600160a01b0381168103610d6f575f610dce565b3d9150610de2565b63265d356160e01b5f5260045ffd5b111590505f8061044e565b82111592505f610446565b604051637e062a3560e11b8152925060209150829060049082905afa908115610cea575f91610e6c575b50906103f6565b90506020813d602011610e9e575b81610e8760209383610f09565b81010312610d6f57610e9890610f2c565b5f610e65565b3d9150610e7a565b60208091610eb384610f64565b815201910190610210565b60208091610ecb84610f53565b81520191019061011f565b60208091610ee384610f40565b8152019101906100df565b606081019081106001600160401b03821117610cf557604052565b601f909101601f19168101906001600160401b03821190821017610cf557604052565b51906001600160a01b0382168203610d6f57565b519065ffffffffffff82168203610d6f57565b519063ffffffff82168203610d6f57565b51906001600160401b0382168203610d6f57565b9080601f83011215610d6f578151916001600160401b038311610cf5578260051b9060405193610fab6020840186610f09565b8452602080850192820101928311610d6f57602001905b828210610fcf5750505090565b60208091610fdc84610f2c565b815201910190610fc2565b81601f82011215610d6f578051906001600160401b038211610cf5576040519261101b601f8401601f191660200185610f09565b82845260208383010111610d6f57815f9260208093018386015e8301015290565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90602080835192838152019201905f5b81811061107d5750505090565b82516001600160a01b0316845260209384019390920191600101611070565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a081526110e160c082610f09565b5190209056fe60e060405260033611610010575f80fd5b5f5f3560e01c80626760e1146132f0578063022c8cab146132c757806307ab54c1146128f95780630fefa5ea146125475780631cdefecf1461243f578063200d2ed214611c1c57806321b0344f146119c4578063223b4b0f146119a957806324b3d2a01461183c578063313a737a146117695780633e7fa1e0146117445780635aa6e675146116ff5780635c975abb146116dc57806363caf4e6146116b657806366f88ddb146113445780636d8a3fd9146112ff5780637684e95a146112005780638456cb59146110275780638ba155d914610e20578063900cf0cf14610df957806393dea9a114610d62578063956555c714610d4057806396c1e52214610c7a578063ad6f49a314610c41578063b1c9fe6e14610c18578063b719d03214610bd3578063c74073a114610a02578063ce11e6ab146109d0578063d113b95c146109a8578063d598215b14610963578063d6c0b2c41461091e578063de242ff4146108f3578063df6acdf914610602578063e01940f314610554578063e6f2991f14610308578063e9518196146102cd578063fc0c546a146102885763fd9ee279146101ba575f80fd5b34610285576060366003190112610285576101d3613e8c565b6004356001600160401b038116908181036102535750601354906001600160401b03821610908115610257575b811561022f575b506102205761021d61021836613b4b565b614178565b80f35b6377d6fff360e11b8152600490fd5b90506044359063ffffffff82168092036102535760801c63ffffffff16115f610207565b8280fd5b90506024356001600160401b0381169081810361028357506001600160401b038260401c161090610200565b835b80fd5b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b503461028557806003193601126102855760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50806103133661368f565b6060820135907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031661034d8285613bde565b90803b1561055057604051632002e18d60e01b8152336004820152608060248201529183356001600160a01b0381169081900361054c576084840152602084013560a4840152604084013560c48401526060840135601e198536030181121561054c57840191602083359301916001600160401b0384116105485783360383136105485788858094926103ef82948498608060e4860152610104850191613d2b565b908a6044840152606483015203925af190811561053d578591610528575b505061041b61049491613849565b9161042584613e46565b61043160408501613849565b9335809461043d614b54565b61044682614e23565b61044f81614b91565b61048e633b9aca006001600160401b0361048761046b86614356565b6001600160401b0390613fc060015460401c9160061b161c1690565b1602614c93565b846151e0565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b15610523576040516301e9a69560e41b81526001600160a01b03909216600483015260248201529082908290818381604481015b03925af18015610518576105075750f35b816105119161374a565b6102855780f35b6040513d84823e3d90fd5b505050fd5b816105329161374a565b61052357835f61040d565b6040513d87823e3d90fd5b8880fd5b8780fd5b8580fd5b50346102855760203660031901126102855761056e6136ce565b60405163e01940f360e01b81526001600160a01b03918216600482015290602090829060249082907f0000000000000000000000000000000000000000000000000000000000000000165afa90811561051857602092916105d5575b506040519015158152f35b6105f59150823d84116105fb575b6105ed818361374a565b810190613ba9565b5f6105ca565b503d6105e3565b503461028557602036600319011261028557600435906001600160401b03821161028557366023830112156102855781600401356001600160401b0381116108ef5736602482850101116108ef57610658613e8c565b6106606144c0565b6106686144e1565b60ff60015460081c169260048410156108db57600284036108c35791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166106ba613984565b90803b156108bf57602485936106e8604051968795869485946312c572c160e11b8652019060048501613d4b565b03915afa8015610518576108aa575b50506001805461ff00191661030017905560195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561052357602483858193819563dbbb415560e01b845260048401525af1801561051857610895575b506019546001600160a01b037f000000000000000000000000000000000000000000000000000000000000000081169116813b15610891578291602483926040519485938492637e51dad560e11b845260048401525af180156105185761087c575b506107fe614516565b6019549091506001600160a01b031661081561376b565b813b1561052357610344610841918580946040519687958694626760e160e01b865260048601906134ca565b6103248401525af1801561051857610867575b505f5160206154c15f395f51905f525d80f35b816108719161374a565b61028557805f610854565b816108869161374a565b61028557805f6107f5565b5050fd5b8161089f9161374a565b61028557805f610793565b816108b49161374a565b61028557805f6106f7565b8480fd5b6396fe8cdd60e01b83526024836108d986613505565bfd5b634e487b7160e01b83526021600452602483fd5b5080fd5b503461028557806003193601126102855761012061090f613c77565b61091c6040518092613631565bf35b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b503461028557806003193601126102855760025461021d9047906001600160a01b03166143c2565b50346102855780600319360112610285576109e96138be565b506101806109f5613ad1565b61091c6040518092613602565b503461028557602036600319011261028557610a1c6136ce565b610a24613fda565b604051635b8ce81960e11b81526001600160a01b039190911690602081600481855afa908115610b8e578391610b99575b506001600160a01b03163014801590610af9575b610ae7576001805461ff0019166102001790556019548167ffffffffffffffff60a01b610aad6001600160a01b03198416831760a01c6001600160401b0316613bc1565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610b8e578391610b54575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610a69565b90506020813d602011610b86575b81610b6f6020938361374a565b8101031261025357610b8090613950565b5f610b1e565b3d9150610b62565b6040513d85823e3d90fd5b90506020813d602011610bcb575b81610bb46020938361374a565b8101031261025357610bc590613950565b5f610a55565b3d9150610ba7565b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b5034610285578060031936011261028557602060ff60015460081c1661091c6040518092613527565b5034610285576020366003190112610285576020633b9aca006001600160401b03610c7061046b600435614356565b1602604051908152f35b50346102855760403660031901126102855780610c956136ce565b6024359081151580920361089157610cab613e8c565b60018060a01b0316807ffa473e61110eaa547b55e2e9925734e12a5b708649faf1fda786caddd9fef9956020604051858152a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b156105235760448492836040519586948593634b60f29160e11b8552600485015260248401525af18015610518576105075750f35b5034610285576020610d5a610d543661368f565b90613bde565b604051908152f35b50346102855760203660031901126102855760043563ffffffff81169081810361025357610d8e613fda565b8115610dea57600c80546bffffffff00000000000000001916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b503461028557806003193601126102855760206001600160401b03600c5416604051908152f35b50346102855760a036600319011261028557610e3a613fda565b604051610e46816136e4565b60043565ffffffffffff8116810361025357815236604312156108ef57604051610e7160608261374a565b8036608411610283576024905b6084821061100f57505060208201908152608435906001600160a01b0382168203610283576040830191825265ffffffffffff83511680158015610fde575b610f9b575081516001600160a01b031615610f8c579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b03199167ffffffffffffffff60401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b039051166001600160601b03831b6002541617600255610f886040518092613591565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111610ebd565b6020809161101c846134f1565b815201910190610e7e565b503461028557806003193601126102855760405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115610b8e5783916111e1575b5015908161116b575b50611158576001805460ff811615611105575b60ff19161760015580546001600160401b036110c6818316613bc1565b1680916001600160401b0319161782556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a280f35b61112e7f0000000000000000000000000000000000000000000000000000000000000000614cb3565b67ffffffffffffffff60401b84549160401b169067ffffffffffffffff60401b19161783556110a9565b6301166e8760e11b815233600452602490fd5b6040516303e1469160e61b81529150602090829060049082905afa9081156105185782916111a7575b506001600160a01b03163314155f611096565b90506020813d6020116111d9575b816111c26020938361374a565b810103126108ef576111d390613950565b5f611194565b3d91506111b5565b6111fa915060203d6020116105fb576105ed818361374a565b5f61108d565b50346102855760603660031901126102855760043560ff811681036108ef57602435906001600160401b0382168092036102535760443561124081613800565b9161124e604051938461374a565b81835261125a82613800565b602084019490601f1901368637601682019160031115865b8481106112bd57878688604051928392602084019060208552518091526040840192915b8181106112a4575050500390f35b8251845285945060209384019390920191600101611296565b816112eb57806112cf60019285613964565b89528460205260408920546112e4828961385d565b5201611272565b634e487b7160e01b88526032600452602488fd5b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b5034610285576020366003190112610285576004356001600160401b0381116108ef5780600401906101c0600319823603011261025357611383613fda565b60ff60015416156116a75761139782613d62565b6001600160401b03600c54918183169182911603611699576113c36001600160401b0391949394613bc1565b16806001600160401b031983161780600c556040519081600d9088905b600382106116475750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152366101c082015236886101e08301376101e03682810182018a9052601f01601f191682018290030190a267ffffffffffffffff60601b6114897f0000000000000000000000000000000000000000000000000000000000000000614cb3565b60601b169173ffffffffffffffff00000000ffffffffffffffff19161717600c558290602483019060848401916101448501935b60ff811660038110156115a2576114d48184613a7e565b3591600381101561158e578060011b92600e84015403611580576115006114fb8388613a6d565b613d62565b9161150b8189613a7e565b35926001600160801b03841680940361157c5760ff946001946115759360206115436001600160401b03600c5460601c16928d613a6d565b0135916001600160401b036040519561155b87613713565b168552602085015260408401526060830152600d016142cb565b01166114bd565b8a80fd5b6203d6fb60ea1b8952600489fd5b634e487b7160e01b89526032600452602489fd5b87846101a48901825b6115b58284614311565b90508110156116435760406115d4826115ce8587614311565b90614346565b01356115ec6115e7836115ce8688614311565b613e38565b600381101561162f579082916001600160401b0361161b60206116156001976115ce8a8c614311565b01613d62565b1687526016016020526040862055016115ab565b634e487b7160e01b86526032600452602486fd5b8380f35b600260808261168a600194879d9c9d600160609180546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b019301910190919796976113e0565b6203d6fb60ea1b8552600485fd5b633998b4d160e11b8352600483fd5b5034610285576060366003190112610285576116d0613fda565b61021d61021836613b4b565b5034610285578060031936011261028557602060ff600154166040519015158152f35b50346102855780600319360112610285576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b503461028557806003193601126102855761175d6138be565b506101806109f5613b0e565b506080366003190112610285576117806004613e46565b806044356001600160a01b0381168103611839576117dc600435916117a3614b54565b6117ac83614e23565b6117b581614b91565b6117d1633b9aca006001600160401b0361048761046b87614356565b8260643591336151e0565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610891576040516301e9a69560e41b8152336004820152602481019290925282908290818381604481016104f6565b50fd5b50346102855760c0366003190112610285573660c411610285576060604051611865828261374a565b81368237826004935b60ff8116600381101561190f5760038110156118fc5760ff91816118f460019360061b89016040516020808201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af84526001600160401b036118d0826134f1565b16604084015201358a8201528981526118ea60808261374a565b5190209187613a7e565b52011661186e565b603286634e487b7160e01b5f525260245ffd5b505090826001600160401b03600c5416916040516020810191829095905b60038210611993576020610d5a8787878782815261194c60808261374a565b519020604051927ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59886850152604084015281830152815261198e60808261374a565b6140be565b602080600192895181520197019101909561192d565b50346102855780600319360112610285576020610d5a613984565b50346102855760603660031901126102855736606411610285576119e6613fda565b6005546004546003546001600160401b03909216918215159163ffffffff604091821c81169290911c1682611bcb575b5050611bb957506001600160601b03600354166004556001600160401b03611a5d7f0000000000000000000000000000000000000000000000000000000000000000614cb3565b166001600160401b03196005541617600555604051611a7d60608261374a565b6004815b60648210611b9857505063ffffffff815116158015611b7e575b8015611b61575b8015611b4b575b611b3c578181815b60038110611b125750506003556040519082825b60038210611af657847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff865116815201930191019091611ac5565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b19161793019101611ab1565b63102722ab60e21b8252600482fd5b50620186a063ffffffff60408301511611611aa9565b5063ffffffff60408201511663ffffffff60208301511611611aa2565b5063ffffffff60208201511663ffffffff82511611611a9b565b813563ffffffff81168103611bb557815260209182019101611a81565b5f80fd5b63115fd03960e31b8252600452602490fd5b6001600160401b03919250611c1290611c037f0000000000000000000000000000000000000000000000000000000000000000614cb3565b93818082119118021884613964565b9116105f80611a16565b5034610285578060031936011261028557604051611c398161372e565b8181528160208201528160408201528160608201528160808201528160a0820152611c62613871565b60c08201528160e082015281610100820152816101208201526060610140820152606090604051611c93838261374a565b82368237610160820152604051611ca9816136e4565b604051611cb6848261374a565b833682378152604051611cc9848261374a565b833682376020820152836040820152610180820152826101a0820152611ced61388f565b6101c0820152611cfb6138be565b6101e08201528261020082015282610220820152611d176138be565b610240820152610260611d2861390a565b910152600154601954600c54604051630859bc9d60e31b81527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169593600881901c60ff169392916020816004818b5afa9081156124345786916123f8575b506040516323784bad60e11b815286816004818c5afa9081156123ed578791612351575b5060405190611dc1826136e4565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016825265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016602083015265ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166040830152611e5061388f565b5060405192611e5e846136e4565b6001600160401b0360015460401c1684526001600160401b0360015460801c16602085015260015460c01c604085015260018060a01b036002541660405194611ea6866136e4565b65ffffffffffff8760101c16865260208601526040850152611ec66138be565b50611ecf613ad1565b94611ed86138be565b50611ee1613b0e565b97611eea613c77565b996040519d8e611ef98161372e565b527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208f0152600481101561233d57918d60806001600160401b038f9460ff9796958896604086015260018060a01b0382169085015260a01c1691015216151560a08d0152604051611f74816136e4565b6001600160401b038b548181168352818160401c16602084015260801c16604082015260c08d01526001600160401b03871660e08d01526001600160401b03878c1c166101008d0152166101208b01526101408a0152610160890152604051611fdc816136e4565b60405163ffffffff6003548181168352818160201c16602084015260401c16604082015261200a898261374a565b815260405163ffffffff6004548181168352818160201c16602084015260401c16604082015261203a898261374a565b60208201526001600160401b0360055416604082015261018089015260037f00000000000000000000000000000000000000000000000000000000000000001015612329579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08a01526101c08901526101e088015260401c166102008601527f00000000000000000000000000000000000000000000000000000000000000001515610220860152610240850152610260840152604051916020835260018060a01b03845116602084015260018060a01b036020850151166040840152612133604085015182850190613527565b60018060a01b03908401511660808301526001600160401b0360808401511660a083015260a0830151151560c08301526001600160401b03604060c08501518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b81811061230a57505050610160840151816101c085015b600382106122ec575050506001600160401b03604061018086015161222f61022087018251613534565b6122426020820151610280880190613534565b0151166102e08401526101a08401519060038210156122d8575061026083946122d49261030086015261227f6101c0820151610320870190613591565b6122936101e08201516103c0870190613602565b63ffffffff6102008201511661054086015261022081015115156105608601526122c7610240820151610580870190613602565b0151610700840190613631565b0390f35b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff865116815201930191019091612205565b82516001600160a01b03168552602094850194909201916001016121ee565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b90503d8088833e612362818361374a565b81019060208183031261054c578051906001600160401b03821161054857019080601f8301121561054c57815161239881613800565b926123a6604051948561374a565b81845260208085019260051b8201019283116123e957602001905b8282106123d1575050505f611db3565b602080916123de84613950565b8152019101906123c1565b8980fd5b6040513d89823e3d90fd5b90506020813d60201161242c575b816124136020938361374a565b81010312610550575160ff81168103610550575f611d8f565b3d9150612406565b6040513d88823e3d90fd5b5034610285576020366003190112610285576004356001600160401b0381168091036108ef5761246d613e8c565b60015460ff8116156116a7578254916001600160401b03831690818103612532575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff191660015567ffffffffffffffff60801b61251a7f0000000000000000000000000000000000000000000000000000000000000000614cb3565b60801b16906001600160401b0360801b191617815580f35b6371cf511d60e11b8552600452602452604483fd5b506040366003190112610285576001600160401b036004351161028557366023600435011215610285576001600160401b036004356004013511610285573660246004356004013560071b6004350101116102855760405161010081018181106001600160401b038211176128e5576040528181528160208201528160408201526060808201528160808201528160a08201528160c08201528160e08201526125ee614b54565b60043560040135156128d6576040518281526118608101604052606082015261261c60043560040135613817565b825b600435600401358110156127a3578060071b600435016024810161264181613e46565b61264d60648301613849565b60208601518235108015612795575b8015612789575b6126f3575b916084918361267960019695614b91565b60608801519081518201908760581b8860f81b033360581b168860f91b176020830152833560301b906001600160601b03199060601b16176035820152605485850135910152605481510190525f19608088015101903560a08801510160a0880152608087015201356126ec828561385d565b520161261e565b6126fd8235614e23565b61270686614c10565b6127108235614356565b60038110156112eb57916001949391836001600160401b03603f608496891b60060154166040031660808a015260ff8116895265ffffffffffff875460101c1665ffffffffffff61276b8961276485614eb6565b0193613f43565b1660408b015281808211911802186020890152919394509150612668565b50608086015115612663565b50604086015182351161265c565b5091906127af81614c10565b6127bc60e0820151614c93565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031692833b156102535760405190631c438dc560e11b8252606482013360048401526024356024840152606060448401528151809152602060848401920190855b8181106128c057505050818495818681819503925af1908115610b8e5783916128ab575b505060a001517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610891576040516301e9a69560e41b8152336004820152602481019290925282908290818381604481016104f6565b816128b59161374a565b61183957815f612849565b8251845260209384019390920191600101612825565b63ade576c560e01b8252600482fd5b634e487b7160e01b83526041600452602483fd5b503461028557604036600319011261028557600435906001600160401b0382116102855736602383011215610285576001600160401b0382600401351161028557366024836004013560051b84010111610285576024356001600160401b0381116108ef5780600401906064369101116108ef576129756144c0565b61297d6144e1565b7f000000000000000000000000000000000000000000000000000000000000000061323f575b82600401351561323057600c547f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316906001600160401b0316835b8560040135811061306c57505060606080819052604051939150612a0a908461374a565b805b60805181106130435750805b60ff81166003811015612a8a5760ff91612a8382612a7b612a5a82612a5588612a466115e760019a8e613e15565b1660048e013560248f01613dc1565b613a6d565b91612a72612a68828b613e15565b6020810190613de3565b9290918b613a7e565b519285614789565b0116612a18565b60a0839052858380875b600360ff84161015612ed05792612aae60ff841685613a7e565b519082946003851015955b602084015180821015612eaa5781612ad091613db4565b96612e9657603f8660011b600d0154166040036001600160401b038111612e825784516040860151909890612b166001600160401b038416808418818510021885613964565b805f19810111612e6e5790612b2e915f19019061385d565b519860348402810199612b468a60011b600d01613a8f565b916001600160401b038516848118818610028082149118603480820291909104141715612e5a57612b8a6001600160401b0386168581188187100218603402613fbf565b90612b98604051928361374a565b6001600160401b0386168581188187100218603402808352612bb990613fbf565b6020830190601f19013682378251916034890201905e825160c0528a6001600160801b03602085015116916001600160401b0360c0511692948c809f66ffffffffffffff60c05160081c1682528460160160205260408220545b60c0516001600160401b038c81168c8118818e1002189116018710612d7b575050612c9882612cb260ff6001600160401b037f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc956703ffffffffffffff82612cba9c9b9a99511660061c1690600160a01b5c90600160a01b5d604051968780976135c4565b608086015260c060a08601521696169460c0830190614dff565b0390a361448f565b916001600160801b038111612d6457906001600160401b038a926001600160801b03612d057f0000000000000000000000000000000000000000000000000000000000000000614cb3565b918360405197612d1489613713565b1687521660208601521660408401526080518301526112eb57612d5f939291612d4b6001600160401b03928b60011b600d016142cb565b818316811090828416180291161890613964565b612ab9565b6306dfcc6560e41b8a526080600452602452604489fd5b9097956001019560ff871615612e20575b6001808360ff8a161c1614612dba5760349060298a015160d01c0198612db381898961525d565b0190612c13565b97603490612dc788615244565b845160061c6703ffffffffffffff166001600160401b03612de78a61448f565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff8b1692a3612db3565b9293945050612e4657908c8e93928560081c5f528460160160205260405f205490612d8c565b634e487b7160e01b8d52603260045260248dfd5b634e487b7160e01b8a52601160045260248afd5b634e487b7160e01b89526011600452602489fd5b634e487b7160e01b86526011600452602486fd5b634e487b7160e01b85526032600452602485fd5b50600192965060ff9350612ec4909591949560a051613964565b60a05201169190612a94565b508260a05115613034577f00000000000000000000000000000000000000000000000000000000000000007f000000000000000000000000000000000000000000000000000000000000000061301e575b612f3a575b50805f5160206154c15f395f51905f525d80f35b815b60ff8116600381101561301557612f5282614428565b65ffffffffffff612f6285613f43565b169181808210911802181061300a57835b83600401358110612f8d575050600160ff915b0116612f3c565b612fa96114fb83612a55848860049a989a013560248a01613dc1565b6003861015612ff6576001600160401b03808760011b600d015416911690818110612fdb575050600101939193612f73565b849250606493639c55979360e01b8452600452602452604452fd5b634e487b7160e01b84526032600452602484fd5b50600160ff91612f86565b50505081612f26565b50637fffffff600c5460411c1660a05110612f21565b63f2ce93c560e01b8252600482fd5b602090604051613052816136e4565b838152838382015260805160408201528186015201612a0c565b90929361308482876004989598013560248601613dc1565b9160609360405196613096868961374a565b85368937835b60ff811660038110156131255760ff918161311d6130bc6001948b613a6d565b6040516020808201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af84526001600160401b036130f9826134f1565b16604084015201358d8201528c815261311360808261374a565b519020918d613a7e565b52011661309c565b505095935096939091956040516020810191829089915b6003831061321a575050509081836131a094935261315b60808261374a565b51902090604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598602084015285604084015281830152815261198e60808261374a565b6131bf6131b583896004013560248b01613dc1565b60c0810190613de3565b91853b1561054c579087916131e860405194859384936312c572c160e11b855260048501613d4b565b0381875afa801561243457908691613205575b50506001016129e6565b8161320f9161374a565b6108bf57845f6131fb565b602080600192845181520192019201919061313c565b6326190c7560e11b8252600482fd5b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b0361327482614cb3565b166001600160401b038360a01c16146132b85767ffffffffffffffff60a01b9061329d90614cb3565b60a01b16906001600160401b0360a01b191617600c556129a3565b634bf6f02560e11b8452600484fd5b50346102855780600319360112610285576103206132e361376b565b61091c60405180926134ca565b34611bb557610340366003190112611bb5573661032411611bb5577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031633036134b75761010061ff001960015416176001556133a561338861336c6001600160401b0361336560136145f8565b929061448f565b166001600160401b031960145416176014556103243590613964565b6001600160401b0360135460401c1690818082109118021861448f565b67ffffffffffffffff60401b6014549160401b169067ffffffffffffffff60401b1916176014556133d54261448f565b6014805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055610e1042045f81815260156020525b60198110806134ad575b156134ab5761342781613da2565b356134328284613db4565b5f52601560205260405f205561345061344a82613da2565b3561448f565b6001600160401b038060145416911601906001600160401b038211613497576001600160401b0361349292166001600160401b03196014541617601455613d94565b61340f565b634e487b7160e01b5f52601160045260245ffd5b005b5081811115613419565b63ff0418ed60e01b5f523360045260245ffd5b905f905b601982106134db57505050565b60208060019285518152019301910190916134ce565b35906001600160401b0382168203611bb557565b600481101561351357600452565b634e487b7160e01b5f52602160045260245ffd5b9060048210156135135752565b905f905b6003821061354557505050565b60208060019263ffffffff865116815201930191019091613538565b905f905b6003821061357257505050565b6020806001926001600160401b03865116815201930191019091613565565b60809065ffffffffffff81511683526135b260208201516020850190613561565b604001516001600160a01b0316910152565b606080916001600160401b0381511684526001600160801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b6003821061361357505050565b602060808261362560019487516135c4565b01930191019091613606565b9060c0604061368d9361367184825163ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b61368360208201516060860190613561565b0151910190613561565b565b90600319820160a08112611bb557608013611bb557600491608435906001600160401b038211611bb5576080908290036003190112611bb55760040190565b600435906001600160a01b0382168203611bb557565b606081019081106001600160401b038211176136ff57604052565b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b038211176136ff57604052565b61028081019081106001600160401b038211176136ff57604052565b90601f801991011681019081106001600160401b038211176136ff57604052565b610320908160405161377d828261374a565b3690376040519161378e818461374a565b368337610e104204905f5b601981109081806137f6575b156137ef576137b48185613db4565b5f52601560205260405f205491156137db576137d6918160051b860152613d94565b613799565b634e487b7160e01b5f52603260045260245ffd5b5090915050565b50838111156137a5565b6001600160401b0381116136ff5760051b60200190565b9061382182613800565b61382e604051918261374a565b828152809261383f601f1991613800565b0190602036910137565b356001600160a01b0381168103611bb55790565b80518210156137db5760209160051b010190565b6040519061387e826136e4565b5f6040838281528260208201520152565b6040519061389c826136e4565b5f60408382815281516138b060608261374a565b606036823760208201520152565b6040519060606138ce818461374a565b825f5b8281106138dd57505050565b6020906040516138ec81613713565b5f81525f838201525f60408201525f606082015281840152016138d1565b60405190613917826136e4565b81613920613871565b815260406060918151613933848261374a565b833682376020820152815192613949818561374a565b3684370152565b51906001600160a01b0382168203611bb557565b9190820180921161349757565b8181029291811591840414171561349757565b6001600160401b03600c5416906019549161399d6138be565b506139ae6139a9613ad1565b61407c565b926139b76138be565b50604051936139c5856136e4565b600d945f815b60038210613a4f575050613a4c9495506139e49061407c565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c0815261198e60e08261374a565b90565b60026020600192613a5f8b613a8f565b8152019801910190966139cb565b9060038110156137db5760061b0190565b9060038110156137db5760051b0190565b90604051613a9c81613713565b60606001829480546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b60405190613ade826136e4565b60065f835b60038210613af057505050565b60026020600192613b0086613a8f565b815201930191019091613ae3565b60405190613b1b826136e4565b600d5f835b60038210613b2d57505050565b60026020600192613b3d86613a8f565b815201930191019091613b20565b6060906003190112611bb55760405190613b64826136e4565b816004356001600160401b0381168103611bb55781526024356001600160401b0381168103611bb55760208201526044359063ffffffff82168203611bb55760400152565b90816020910312611bb557518015158103611bb55790565b6001600160401b03166001600160401b0381146134975760010190565b6040613a4c926060613bef82613849565b93613bfb848201613849565b8451957f013ee70539082e7657bee5b534abd6697afb04930c618c77ed0384442f95d7d7602088015260018060a01b03168587015260208201358387015260018060a01b03166080860152803560a0860152013560c0840152602081013560e08401520135610100820152610100815261198e6101208261374a565b613c7f61390a565b90604051613c8c816136e4565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff81166003811015613d255781613cfc6001600160401b03613d1a600194613d02613cf560ff98614428565b959061448f565b9461448f565b88519084613d11848d51613a7e565b91169052613a7e565b911690520116613cc8565b50505050565b908060209392818452848401375f828201840152601f01601f1916010190565b604090613a4c949281528160208201520191613d2b565b356001600160401b0381168103611bb55790565b8115613d80570490565b634e487b7160e01b5f52601260045260245ffd5b5f1981146134975760010190565b60198110156137db5760051b60040190565b9190820391821161349757565b91908110156137db5760051b8101359060de1981360301821215611bb5570190565b903590601e1981360301821215611bb557018035906001600160401b038211611bb557602001918136038313611bb557565b9060038110156137db5760051b81013590603e1981360301821215611bb5570190565b3560ff81168103611bb55790565b602001357f000000000000000000000000000000000000000000000000000000000000000090818103613e77575050565b6324497bc360e01b5f5260045260245260445ffd5b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115613f38575f91613efe575b506001600160a01b03163303613eeb57565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613f30575b81613f196020938361374a565b81010312611bb557613f2a90613950565b5f613ed9565b3d9150613f0c565b6040513d5f823e3d90fd5b60ff1680613f7057507f000000000000000000000000000000000000000000000000000000000000000090565b600103613f9b577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b0381116136ff57601f01601f191660200190565b613fe2614d30565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031661401536613fbf565b614022604051918261374a565b3681526020810190365f83375f60203683010152519020813b15611bb5575f9160448392604051948593849263967fee2960e01b845233600485015260248401525af18015613f38576140725750565b5f61368d9161374a565b606081510151906060604081602084015101519201510151604051916020830193845260408301526060820152606081526140b860808261374a565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261415360c08261374a565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b6001600160401b0381511660208201906001600160401b038251169081808210911802186141a9600a820482613db4565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016116142b95750604082019163ffffffff835116156142aa577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da926060926142176146d9565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b67ffffffffffffffff60401b169290921760809190911b63ffffffff60801b1617905561426e6146d9565b6142a7604051809263ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565ba1565b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b8151602083015160408085015160c01b6001600160c01b0319166001600160401b0390931691901b600160401b600160c01b031617178155606090910151600190910155565b903590601e1981360301821215611bb557018035906001600160401b038211611bb557602001916060820236038313611bb557565b91908110156137db576060020190565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16811161438a57505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16106143bd57600190565b600290565b814710614411575f8080938193826040516143de60208261374a565b526001600160a01b03165af1156143f157565b3d15614402576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b9061443360136145f8565b601393919354936001600160401b038086169560401c169460ff819416614468575b5082039084039181111502928111150290565b61448791935061447c90600a810490613db4565b94600a810490613db4565b93915f614455565b6001600160401b0381116144a9576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b60ff600154166144d25761368d614d30565b63a792dfa360e01b5f5260045ffd5b5f5160206154c15f395f51905f525c6145075760015f5160206154c15f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b6014546001600160401b038160801c169161455e6145348442613db4565b63ffffffff614553601354926001600160401b038460401c1690613971565b9160801c1690613d76565b6001600160401b038360401c16908103908111150290610e1080420494049260196145898587613db4565b10156145ef579293926001600160401b03165b848411806145e4575b156145dd57601819840190848211613497576145cd915f52601560205260405f205490613db4565b928015613497575f19019261459c565b9350909150565b5060198410156145a5565b505f9350909150565b6001810154906001600160401b038260801c16926146376146198542613db4565b63ffffffff6145538554926001600160401b038460401c1690613971565b6001600160401b038460401c16908103908111150290610e1080420495049360196146628688613db4565b10156146ce579394600293909301936001600160401b03165b858411806146c3575b156146bb57601819840190848211613497576146ab915f528560205260405f205490613db4565b928015613497575f19019261467b565b945091509150565b506019841015614684565b5092509250505f9190565b6147206146f16001600160401b0361336560136145f8565b166001600160401b031960145416176014556001600160401b0360135460401c1690818082109118021861448f565b67ffffffffffffffff60401b6014549160401b169067ffffffffffffffff60401b1916176014556147504261448f565b6014805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055610e1042045f526015602052565b939291909160038510156137db578460011b9283600d0154936147b6836001600160401b03871695614d5f565b94909415614b3b575083158015614b20575b614b1657846001600160401b036147de85613d62565b16036001600160401b038111613497576001600160401b031693808511614afc5790603461480f86600e9594613db4565b020180885291015461482084613817565b9160405160348602820192602085019260208301915b858210614adf575050505050508060408701525f19830190838211613497576020916148619161385d565b5191013503614ac9578063ffffffff8061488993969495961091180263ffffffff1883613964565b918151918161489787614428565b8196919481986148a68b614eb6565b9a65ffffffffffff6148b782613f43565b169b66ffffffffffffff826016019360081c165f5282602052600160405f2054945b019b868d11614aaa578d60298c015160d01c9060018d5160f81c1490811591614a9f575b8115614a95575b50614a685760ff8e168015614a4e575b60018781921c1614614a4157602f8c015160d81c4211614a3a5780915b8082118015614a31575b6149545791603491600193039b039b5b019a999c6148d9565b999e505050505050506149b2929550613388915060209794614a2c975b039384916001600160401b0361499961499461498d60136145f8565b9690613964565b61448f565b166001600160401b031960145416176014550390613964565b67ffffffffffffffff60401b6014549160401b169067ffffffffffffffff60401b1916176014556149e24261448f565b601454906001600160401b0360801b9060801b16906001600160401b0360801b191617601455610e1042045f5260158552614a2260405f20918254613964565b90555f1901613db4565b910152565b508b831161493b565b5f91614931565b509899603460019161494b565b60088f901c5f908152602087905260409020549650614914565b6001600160401b03848f614a7d60ff9161448f565b916379dd2e9b60e11b5f52166004521660245260445ffd5b905081118f614904565b8483111591506148fd565b979c50505050506149b2929550613388915060209794614a2c97614971565b60ff8563ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e6020603460548520928387520194019390614836565b8560ff8a6330283d7560e11b5f521660045260245260445ffd5b5050505050505050565b50846001600160401b03614b3385613d62565b1611156147c8565b60ff896306cdc69760e01b5f521660045260245260445ffd5b60015460ff81166144d25760081c60ff1660048110156135135760018103614b795750565b6396fe8cdd60e01b5f52614b8c90613505565b60245ffd5b614b9a81614f22565b614ba15750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b93926054925f948651870193600160581b600160f81b039060581b16600360f81b17602085015260081b9160301b906001600160601b03199060601b1617176035820152015260548151019052565b60608101605481515104918215614c8e575f9260ff82511690835191614c4860a085019182519460c087019586519003913390615058565b505192633b9aca0060e08201926001600160401b03614c8360ff86519551166001600160401b0390613fc060015460401c9160061b161c1690565b160202019052525152565b505050565b803403614c9d5750565b6323b18f5f60e01b5f523460045260245260445ffd5b15614d235760405163a3b1b31d60e01b815260208160048160645afa8015613f38575f90614cea575b6001600160401b0391501690565b506020813d602011614d1b575b81614d046020938361374a565b81010312611bb5576001600160401b039051614cdc565b3d9150614cf7565b6001600160401b03431690565b60ff60015460081c16600481101561351357600181141580614d54575b614b795750565b506002811415614d4d565b9091821580159081614de5575b50614ddb5760405192820183805b828510614d9757603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015614dbe5780828092873701935b018490614d7a565b601b90826033198701875e601a6001820160158801370193614db6565b5f92508291508190565b90506137db576001600160f81b031982358116145f614d6c565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b65ffffffffffff60015460101c16908181108015614e85575b614e44575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111614e3c565b60ff1680614ec357505f90565b600103614ef65765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f000000000000000000000000000000000000000000000000000000000000000016614f5c57505f90565b801590811561504e575b811561501b575b8115614fe8575b8115614fb5575b8115614f85575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150614f7b565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150614f74565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150614f6d565b3081149150614f66565b939260038510156137db578460011b9182600601918254916001600160401b038316978860061c6703ffffffffffffff1691604051906150c78288600160609180546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b6080820160a09052600160a01b6001900316926001600160401b03169160ff16908060a081016150f7908b614dff565b037f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8291a46151447f0000000000000000000000000000000000000000000000000000000000000000614cb3565b85516001600160401b036054820481169990990190981660c09190911b6001600160c01b031916604093841c6001600160801b03908116931692909201831b600160401b600160c01b0316919091178117909255600792909201805492519195929390926020808301939190920182019181015b8284106151c6575050505055565b909192948252603485825e605480832095019291906151b8565b613a4c936054604051935f855260c085016040528451850190600160581b600160f81b038560581b16600160f91b1760208301528660301b906001600160601b03199060601b1617603582015201526054825101825261523f83614356565b615058565b60406001915f1990081b600160a01b5c17600160a01b5d565b9190602f82015160d81c42116153ff576015820191825160601c61528081614f22565b159081615368575b50156152945750505050565b64ffffffffff82116153505760ff6001600160401b038361531b61531560609564ffffffffff7fe0534ef6fb8b7537fcd6271c76a9914a73c9f4f104af40ad1e8bfdc874ec602998169851871c9060296001820151891c91015160d01c9161530c8b84604051945f865260c086016040528486614bc1565b61523f83614356565b91615244565b816703ffffffffffffff815f1989011660061c16916040519788525f602089015216604087015216941692a35f808080613d25565b506306dfcc6560e41b5f52602860045260245260445ffd5b60298301516040516340c10f1960e01b81526001600160a01b03909216600483015260d01c60248201529050602081806044810103815f7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165af1908115613f38575f916153e0575b505f615288565b6153f9915060203d6020116105fb576105ed818361374a565b5f6153d9565b64ffffffffff81116154a957606060ff6001600160401b038361547a61531564ffffffffff7fe0534ef6fb8b7537fcd6271c76a9914a73c9f4f104af40ad1e8bfdc874ec60299716976015810151871c9060296001820151891c91015160d01c9161530c8b84604051945f865260c086016040528486614bc1565b816703ffffffffffffff815f1989011660061c16916040519788526001602089015216604087015216941692a3565b6306dfcc6560e41b5f52602860045260245260445ffdfe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f00610180806040523461045e5761143a803803809161001d8285610462565b833981019060408183031261045e5780516001600160401b03811161045e5782610048918301610485565b60208201519092906001600160401b03811161045e576100689201610485565b906040918251916100798484610462565b60018352603160f81b6020840190815281519092906001600160401b03811161036357600354600181811c91168015610454575b602082101461034557601f81116103e6575b50806020601f8211600114610382575f91610377575b508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103635760045490600182811c92168015610359575b60208310146103455781601f8493116102cf575b50602090601f8311600114610269575f9261025e575b50508160011b915f199060031b1c1916176004555b610154816104da565b61012052610161836104da565b6101405260208151910120918260e05251902080610100524660a05282519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f84528483015260608201524660808201523060a082015260a081526101cc60c082610462565b5190206080523060c05233610160819052600880546001600160a01b031916909117905551610ef49081610546823960805181610c6f015260a05181610d2c015260c05181610c39015260e05181610cbe01526101005181610ce40152610120518161056b01526101405181610594015261016051818181610108015281816103da015281816106d601526108740152f35b015190505f80610136565b60045f9081528281209350601f198516905b8181106102b7575090846001959493921061029f575b505050811b0160045561014b565b01515f1960f88460031b161c191690555f8080610291565b9293602060018192878601518155019501930161027b565b828111156101205760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b6020851061033d575b849392601f0160051c82900391015f5b82811061032d575050610120565b5f8183015585945060010161031f565b5f915061030f565b634e487b7160e01b5f52602260045260245ffd5b91607f169161010c565b634e487b7160e01b5f52604160045260245ffd5b90508301515f6100d5565b60035f9081528181209250601f198416905b8181106103ce575090836001949392106103b6575b5050811b016003556100e9565b8501515f1960f88460031b161c191690555f806103a9565b9192602060018192868a015181550194019201610394565b818111156100bf5760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044c575b81601f9101920160051c03905f5b82811061043f5750506100bf565b5f82820155600101610431565b5f9150610423565b90607f16906100ad565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036357604052565b81601f8201121561045e578051906001600160401b03821161036357604051926104b9601f8401601f191660200185610462565b8284526020838301011161045e57815f9260208093018386015e8301015290565b601f8151116105055760208151910151602082106104f6571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde03146109ba575080630754617214610992578063095ea7b31461096c57806318160ddd1461094f5780631e9a69501461085457806323b872dd14610775578063313ce5671461075a5780633644e5151461073857806340c10f19146106ba57806370a08231146106835780637ecebe001461064b57806384b0196e1461055357806395d89b411461044757806396c1e522146103b0578063a9059cbb1461037f578063d505accf1461023a578063dd62ed3e146101ea578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a957610105610a96565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b0319166001600160a01b039290921691821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610138565b5f80fd5b346101a95760203660031901126101a9576001600160a01b036101ce610a96565b165f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a957610203610a96565b61020b610aac565b6001600160a01b039182165f908152600160209081526040808320949093168252928352819020549051908152f35b346101a95760e03660031901126101a957610253610a96565b61025b610aac565b604435906064359260843560ff811681036101a95784421161036c5761032f6103389160018060a01b03841696875f52600760205260405f20908154916001830190556040519060208201927f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c984528a604084015260018060a01b038916606084015289608084015260a083015260c082015260c081526102fd60e082610ac2565b519020610308610c36565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df3565b90929192610e80565b6001600160a01b031684810361035557506103539350610d52565b005b84906325c0072360e11b5f5260045260245260445ffd5b8463313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576103a561039b610a96565b6024359033610b9f565b602060405160018152f35b346101a95760403660031901126101a9576103c9610a96565b602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610432575b6101815760018060a01b03165f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b031633141561040a565b346101a9575f3660031901126101a9576040515f6004548060011c90600181168015610549575b6020831081146105355782855290811561051157506001146104b3575b6104af8361049b81850382610ac2565b604051918291602083526020830190610a72565b0390f35b91905060045f527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b915f905b8082106104f75750909150810160200161049b61048b565b9192600181602092548385880101520191019092916104df565b60ff191660208086019190915291151560051b8401909101915061049b905061048b565b634e487b7160e01b5f52602260045260245ffd5b91607f169161046e565b346101a9575f3660031901126101a9576105ef61058f7f0000000000000000000000000000000000000000000000000000000000000000610db5565b6105b87f0000000000000000000000000000000000000000000000000000000000000000610db5565b60206105fd604051926105cb8385610ac2565b5f84525f368137604051958695600f60f81b875260e08588015260e0870190610a72565b908582036040870152610a72565b4660608501523060808501525f60a085015283810360c08501528180845192838152019301915f5b82811061063457505050500390f35b835185528695509381019392810192600101610625565b346101a95760203660031901126101a9576001600160a01b0361066c610a96565b165f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576001600160a01b036106a4610a96565b165f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576106d3610a96565b337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610723575b6101815761071960209160243590610af8565b6040519015158152f35b506008546001600160a01b0316331415610706565b346101a9575f3660031901126101a9576020610752610c36565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a95761078e610a96565b610796610aac565b6001600160a01b0382165f818152600160209081526040808320338452909152902054909260443592915f1981106107d4575b506103a59350610b9f565b838110610839578415610826573315610813576103a5945f52600160205260405f2060018060a01b0333165f526020528360405f2091039055846107c9565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b8390637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a95761086d610a96565b60243590337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614158061093a575b610181576001600160a01b0316801561092757805f525f60205260405f205482811061090e576020835f947fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef938587528684520360408620558060025403600255604051908152a3005b9063391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108a4565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576103a5610988610a96565b6024359033610d52565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a68575b602083108114610535578285529081156105115750600114610a0a576104af8361049b81850382610ac2565b91905060035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b915f905b808210610a4e5750909150810160200161049b61048b565b919260018160209254838588010152019101909291610a36565b91607f16916109de565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b600435906001600160a01b03821682036101a957565b602435906001600160a01b03821682036101a957565b90601f8019910116810190811067ffffffffffffffff821117610ae457604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f8181526009602052604090205490919060ff16610b99578115610b865760025490808201809211610b725760207fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef915f9360025584845283825260408420818154019055604051908152a3600190565b634e487b7160e01b5f52601160045260245ffd5b63ec442f0560e01b5f525f60045260245ffd5b50505f90565b6001600160a01b0316908115610927576001600160a01b0316918215610b8657815f525f60205260405f2054818110610c1d57817fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef92602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610d29575b15610c91577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610d2360c082610ac2565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610c68565b6001600160a01b0316908115610826576001600160a01b03169182156108135760207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591835f526001825260405f20855f5282528060405f2055604051908152a3565b60ff811690601f8211610de45760405191610dd1604084610ac2565b6020808452838101919036833783525290565b632cd44ac360e21b5f5260045ffd5b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411610e75579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e6a575f516001600160a01b03811615610e6057905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ee05780610e92575050565b60018103610ea95763f645eedf60e01b5f5260045ffd5b60028103610ec4575063fce698f760e01b5f5260045260245ffd5b600314610ece5750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109259081610043823960805181818161032b01526104530152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146106c25780630bb4b6aa146106295780632002e18d1461037657806338871b8a1461020b5780635e280f11146101e4578063d4205af1146100c35763dbbb415514610065575f80fd5b346100bf5760203660031901126100bf5761007e6106ed565b5f54906001600160a01b03821633036100ac576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100bf5760403660031901126100bf576100dc6106ed565b6024356001600160401b0381116100bf576100fb903690600401610703565b9091610106826107d0565b906101146040519283610762565b828252610120836107d0565b6020830190601f19013682376001600160a01b03909116905f5b8481101561019757825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f2054168551821015610183576020600193870101520161013a565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101c2575050500390f35b82516001600160401b03168452859450602093840193909201916001016101b4565b346100bf575f3660031901126100bf575f546040516001600160a01b039091168152602090f35b346100bf5760603660031901126100bf576102246106ed565b6044356001600160401b0381116100bf57610243903690600401610703565b5f54909291906001600160a01b031633036100ac5760018060a01b03821690815f52600260205261027760405f2093610783565b6024350361036357604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100bf57826040916103199360051b80918484013781010301601f198101835282610762565b51902090556001600160401b0361034f7f00000000000000000000000000000000000000000000000000000000000000006107e7565b825467ffffffffffffffff19169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100bf5760803660031901126100bf5761038f6106ed565b6024356001600160401b0381116100bf578036039160806003198401126100bf575f546044359290606435906001600160a01b031633036100ac5760048201356001600160a01b038116959091908683036100bf57865f52600260205260405f2094875f52600160205260405f20875f526020526001600160401b0360405f2054166106125785546044860135036105ff576024850135804210156105ed57506001600160a01b031687141593846104f8575b505050506104e557600191926104777f00000000000000000000000000000000000000000000000000000000000000006107e7565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526104d5606083610762565b8219915190201691161790555f80f35b82634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100bf5701916004830135926001600160401b0384116100bf576024019183360383136100bf5761053c84848361086f565b5060048195929510156105d95788901594856105c6575b5050831561056b575b50505090501584808080610442565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d1116168085808061055c565b6001600160a01b03161493508789610553565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b86886315f7619f60e11b5f5260045260245260445ffd5b346100bf5760203660031901126100bf576106426106ed565b5f6040805161065081610733565b828152826020820152015260018060a01b03165f526002602052606060405f2060405161067c81610733565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100bf5760203660031901126100bf5760206106e56106e06106ed565b610783565b604051908152f35b600435906001600160a01b03821682036100bf57565b9181601f840112156100bf578235916001600160401b0383116100bf576020808501948460051b0101116100bf57565b606081019081106001600160401b0382111761074e57604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761074e57604052565b6001600160a01b03165f908152600260209081526040918290208054600190910154835192830191825267ffffffffffffffff1916828401529181526107ca606082610762565b51902090565b6001600160401b03811161074e5760051b60200190565b156108625760405163a3b1b31d60e01b815260208160048160645afa8015610857575f9061081e575b6001600160401b0391501690565b506020813d60201161084f575b8161083860209383610762565b810103126100bf576001600160401b039051610810565b3d915061082b565b6040513d5f823e3d90fd5b6001600160401b03431690565b9060418303610899576108929250602081013591604082359201355f1a906108a3565b9192909190565b50505f9160029190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0841161091a579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610857575f516001600160a01b0381161561091057905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106d857612885803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611eba90816109ab82396080518181816104710152611807015260a051816107c60152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206128655f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206128655f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461128457806318cb2b181461123f578063200d2ed214610db5578063258ae58214610d7957806326eb0f4a14610cb357806342cde4e814610c90578063452a932014610c6857806346f0975a14610be65780634cdb99ea14610a8b578063562aa20114610a515780637beca40814610a225780638a0dac4a146109f4578063967fee29146109ce578063b2fe131e146106ec578063ba90435f146105ef578063bc5a5377146105b3578063bea2080114610583578063c4d252f514610500578063cd5ad4c514610495578063d33219b414610455578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a136366114df565b602081519101203330611973565b6101b8846113b6565b936101c66040519586611395565b8452602084019460240190855b8183106104355750505082519360038310801561042c575b801561041f575b610408575f5b60035481101561025757600354811015610243575f516020611e9a5f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103a05750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038e57508351906001600160401b03821161037a57600160401b821161037a57816003548160035580821061034c575b505060035f525f5b828110610322576001805460ff60a01b191660a086901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819088906103179083018b611308565b9060208301520390a1005b81516001600160a01b03165f516020611e9a5f395f51905f528201556020909101906001016102be565b035f5b81811061035e578391506102b6565b5f8482015f516020611e9a5f395f51905f52015560010161034f565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103b283896113cd565b51166001600160a01b0390911610156103f95760016001600160a01b036103d983896113cd565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104ae6112dc565b6104bb6101a136366114df565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061056e575b61055b5761053481611af2565b507fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610527565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105e76020916105de6112f2565b60443591611522565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106e35761061f60016113e1565b906001600160a01b03610631826113e1565b541633036106d0576001600160401b0361064d610657926113e1565b5460a01c16611ab0565b546001600160a01b03811615159081610698575b5061068957156106805761067e33611648565b005b61067e336119df565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106bc574211158261066b565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b61061f5f6113e1565b34610131576040366003190112610131576107056112dc565b6024356001600160401b038111610131576107249036906004016112af565b5f549092906001600160a01b031633036109bb576001600160401b03831161037a57601f19601f8401169160405161075f6020850182611395565b8481526020810136868401116101315761078891868483375f6020888301015251902083611a80565b9361079285611c57565b156109a8576040600754116109995781356001600160e01b03198116949060048310610979575b506107c2611800565b93867f000000000000000000000000000000000000000000000000000000000000000015610971575060405163a3b1b31d60e01b81529460208660048160645afa80156109665788965f91610931575b50915b604051916108228361137a565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108cf611800565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161095e575b8161094d60209383611395565b810103126101315787955189610812565b3d9150610940565b6040513d5f823e3d90fd5b944391610815565b6001600160e01b0319600484900360031b81901b909116169450866107b9565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761067e6109ea6112dc565b6024359033611973565b346101315760203660031901126101315761067e610a106112dc565b610a1d6101a136366114df565b6119df565b346101315760203660031901126101315760043560028110156101315780610a4c61067e926117a0565b611912565b34610131576020366003190112610131576001600160a01b03610a726112dc565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610ab06112f2565b604435916064356001600160401b03811161013157610ad39036906004016112af565b90610add836117a0565b84421015610bd357610af584958495610afa95611522565b61140c565b610b02611800565b916001610b0e836113e1565b5460e01c0163ffffffff81116106bc5760405191610b2b8361135f565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b5d846113e1565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bc1611800565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f3660031901126101315760405180602060035491828152019060035f525f516020611e9a5f395f51905f52905f5b818110610c4957610c4585610c3181870382611395565b604051918291602083526020830190611308565b0390f35b82546001600160a01b0316845260209093019260019283019201610c1a565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610ccc6112dc565b60243580151590818103610131575f546001600160a01b031633036109bb576001546001600160a01b0393841693168314610d665715610d5757610d0f82611bec565b505b602060055411610d485760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6082611d29565b50610d11565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610dac61067e9136906004016112af565b9060043561140c565b34610131575f36600319011261013157604051610dd181611344565b5f81525f60208201525f604082015260608082015260606080820152604090815190610dfd8383611395565b5f5b83811061121a575060a00152805180816020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b818110611201575050610e5692500382611395565b805191610e62836113b6565b92610e6f82519485611395565b808452610e7e601f19916113b6565b015f5b8181106111ce5750505f5b8251811015610f145780610ea2600192856113cd565b515f526009602052825f206001600160401b036002855192610ec38461137a565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610f0282876113cd565b52610f0d81866113cd565b5001610e8c565b83828051908082018281106001600160401b0382111761037a5781525f8052600a602052805f20815190610f478261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f868261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f527f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db0905f5b8181106111b8575050508161101f910382611395565b83519461102b86611344565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b818110611196575050505192601f198582030160a0860152602080855192838152019401905f5b818110611130575050505160c08401905f915b600283106110ea57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff168286015287965060019093019291909101906060016110da565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a090960195909201916001016110c7565b82516001600160a01b03168752889750602096870196909201916001016110a0565b8254845260209093019260019283019201611009565b60209083516111dc8161137a565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e81565b8454835260019485019486945060209093019201610e41565b60209084516112288161135f565b5f81525f838201525f868201528185015201610dff565b34610131575f366003190112610131575f546001600160a01b03163314158061126f575b61055b5761067e6116c7565b506001546001600160a01b0316331415611263565b34610131575f366003190112610131576002546001600160a01b031633036106d05761067e33611648565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106113255750505090565b82516001600160a01b0316845260209384019390920191600101611318565b60c081019081106001600160401b0382111761037a57604052565b606081019081106001600160401b0382111761037a57604052565b60a081019081106001600160401b0382111761037a57604052565b90601f801991011681019081106001600160401b0382111761037a57604052565b6001600160401b03811161037a5760051b60200190565b80518210156102435760209160051b010190565b60028110156113f8575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114cc5760015460a01c60ff16604184048181106114b75750505f905f915b84831061143d575050505050565b604183018084116106bc5785106101315761146990611460604185870185611b58565b90939193611b8c565b6001600160a01b0382811691168111156103f957805f52600460205260ff60405f205416156114a5575091604181018091116106bc579161142f565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161037a57604051611507601f8301601f191660200182611395565b809382825282116101315781815f9384602080950137010152565b919061152d836113e1565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a845260028610156113f857604295604086015260018060a01b03166060850152608084015260a083015260a0825261159560c083611395565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261162760c082611395565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b031680156116b8576001546001600160a01b0316811461038e575f80546001600160a01b031916821790556116826116c7565b61168a611861565b6116926118b9565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b6bffffffffffffffffffffffff60a01b600254166002556040519081826020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b81811061178757505061172b92500383611395565b5f5b8251811015611782578061174c611746600193866113cd565b51611af2565b5061175781856113cd565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161172d565b509050565b8454835260019485019487945060209093019201611716565b60028110156113f8578015806117eb575b6117d857600114806117c4575b6109bb57565b505f546001600160a01b03163314156117be565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b03163314156117b1565b63ffffffff7f00000000000000000000000000000000000000000000000000000000000000001642018042116106bc576001600160401b03811161184a576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118725f6113e1565b5416156118b7576118825f6113e1565b80546001600160a01b03191690555f7f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb8180a2565b565b6118c360016113e1565b546001600160a01b0316156118b7576118dc60016113e1565b80546001600160a01b031916905560017f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b6001600160a01b03611923826113e1565b54161561197057611933816113e1565b80546001600160a01b031916905560028110156113f8577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b039283169493921684036119cc57611995929350611a80565b6119a66119a182611af2565b611ab0565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b031680156116b8575f546001600160a01b031681148015611a6a575b8015611a55575b61038e57600180546001600160a01b03191682179055611a27611861565b611a2f6118b9565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f20541515611a09565b50805f52600460205260ff60405f205416611a02565b604080516001600160a01b0390921660208301908152828201939093528152611aaa606082611395565b51902090565b804210611ae0576212750081018091116106bc57804211611ace5750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611afc82611dee565b15611b3057815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611b8257611b7b9250602081013591604082359201355f1a90611ca7565b9192909190565b50505f9160029190565b60048110156113f85780611b9e575050565b60018103611bb55763f645eedf60e01b5f5260045ffd5b60028103611bd0575063fce698f760e01b5f5260045260245ffd5b600314611bda5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611c5257600554600160401b81101561037a57611c3b611c258260018594016005556005611b43565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611c5257600754600160401b81101561037a57611c90611c258260018594016007556007611b43565b9055600754905f52600860205260405f2055600190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611d1e579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610966575f516001600160a01b03811615611d1457905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611de8575f1981018181116106bc576005545f198101919082116106bc57818103611db0575b5050506005548015611d9c575f1901611d79816005611b43565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611dd2611dc1611c25936005611b43565b90549060031b1c9283926005611b43565b90555f52600660205260405f20555f8080611d5f565b50505f90565b5f818152600860205260409020548015611de8575f1981018181116106bc576007545f198101919082116106bc57818103611e61575b5050506007548015611d9c575f1901611e3e816007611b43565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611e83611e72611c25936007611b43565b90549060031b1c9283926007611b43565b90555f52600860205260405f20555f8080611e2456fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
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
// the contract method with ID 0x66f88ddb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[]) plan) returns()
func (minter *Minter) PackRepair(plan IInboxRepair) []byte {
	enc, err := minter.abi.Pack("repair", plan)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x66f88ddb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[]) plan) returns()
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
	ABI: "[{\"inputs\":[],\"name\":\"endpoint\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"historyOf\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"internalType\":\"structIReferences.History\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"recordBatch\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"sequenceOf\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"setEndpoint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"}],\"name\":\"use\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"usedAt\",\"outputs\":[{\"internalType\":\"uint64[]\",\"name\":\"blocks\",\"type\":\"uint64[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"endpoint\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"size\",\"type\":\"uint256\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"indexed\":false,\"internalType\":\"structIReferences.History\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"BatchSent\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"AuthorizationExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"BadAuthorization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"HistoryChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotEndpoint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"ReferenceUsed\",\"type\":\"error\"}]",
	ID:  "fc6374eedb3e20479c748cdecd6c151c75",
	Bin: "0x60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109259081610043823960805181818161032b01526104530152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146106c25780630bb4b6aa146106295780632002e18d1461037657806338871b8a1461020b5780635e280f11146101e4578063d4205af1146100c35763dbbb415514610065575f80fd5b346100bf5760203660031901126100bf5761007e6106ed565b5f54906001600160a01b03821633036100ac576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100bf5760403660031901126100bf576100dc6106ed565b6024356001600160401b0381116100bf576100fb903690600401610703565b9091610106826107d0565b906101146040519283610762565b828252610120836107d0565b6020830190601f19013682376001600160a01b03909116905f5b8481101561019757825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f2054168551821015610183576020600193870101520161013a565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101c2575050500390f35b82516001600160401b03168452859450602093840193909201916001016101b4565b346100bf575f3660031901126100bf575f546040516001600160a01b039091168152602090f35b346100bf5760603660031901126100bf576102246106ed565b6044356001600160401b0381116100bf57610243903690600401610703565b5f54909291906001600160a01b031633036100ac5760018060a01b03821690815f52600260205261027760405f2093610783565b6024350361036357604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100bf57826040916103199360051b80918484013781010301601f198101835282610762565b51902090556001600160401b0361034f7f00000000000000000000000000000000000000000000000000000000000000006107e7565b825467ffffffffffffffff19169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100bf5760803660031901126100bf5761038f6106ed565b6024356001600160401b0381116100bf578036039160806003198401126100bf575f546044359290606435906001600160a01b031633036100ac5760048201356001600160a01b038116959091908683036100bf57865f52600260205260405f2094875f52600160205260405f20875f526020526001600160401b0360405f2054166106125785546044860135036105ff576024850135804210156105ed57506001600160a01b031687141593846104f8575b505050506104e557600191926104777f00000000000000000000000000000000000000000000000000000000000000006107e7565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526104d5606083610762565b8219915190201691161790555f80f35b82634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100bf5701916004830135926001600160401b0384116100bf576024019183360383136100bf5761053c84848361086f565b5060048195929510156105d95788901594856105c6575b5050831561056b575b50505090501584808080610442565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d1116168085808061055c565b6001600160a01b03161493508789610553565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b86886315f7619f60e11b5f5260045260245260445ffd5b346100bf5760203660031901126100bf576106426106ed565b5f6040805161065081610733565b828152826020820152015260018060a01b03165f526002602052606060405f2060405161067c81610733565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100bf5760203660031901126100bf5760206106e56106e06106ed565b610783565b604051908152f35b600435906001600160a01b03821682036100bf57565b9181601f840112156100bf578235916001600160401b0383116100bf576020808501948460051b0101116100bf57565b606081019081106001600160401b0382111761074e57604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761074e57604052565b6001600160a01b03165f908152600260209081526040918290208054600190910154835192830191825267ffffffffffffffff1916828401529181526107ca606082610762565b51902090565b6001600160401b03811161074e5760051b60200190565b156108625760405163a3b1b31d60e01b815260208160048160645afa8015610857575f9061081e575b6001600160401b0391501690565b506020813d60201161084f575b8161083860209383610762565b810103126100bf576001600160401b039051610810565b3d915061082b565b6040513d5f823e3d90fd5b6001600160401b03431690565b9060418303610899576108929250602081013591604082359201355f1a906108a3565b9192909190565b50505f9160029190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0841161091a579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610857575f516001600160a01b0381161561091057905f905f90565b505f906001905f90565b5050505f916003919056",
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
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"address\",\"name\":\"dollar\",\"type\":\"address\"},{\"internalType\":\"uint32\",\"name\":\"payoutGas\",\"type\":\"uint32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"backing\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"debtOf\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"amount\",\"type\":\"uint128\"},{\"internalType\":\"uint56\",\"name\":\"payments\",\"type\":\"uint56\"},{\"internalType\":\"uint64\",\"name\":\"paidAt\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"depositDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes\",\"name\":\"tokenSignature\",\"type\":\"bytes\"}],\"name\":\"depositFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"depositMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"owed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"payDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutRules\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"internalType\":\"structIVault.Debt[]\",\"name\":\"forgedDebts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint256\",\"name\":\"neededBacking\",\"type\":\"uint256\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"setPayoutRules\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalOwed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint56\",\"name\":\"payment\",\"type\":\"uint56\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousPaidAt\",\"type\":\"uint64\"}],\"name\":\"DebtPaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"DebtVoided\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Parked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"PayoutRulesSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"LifetimeTooShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"NothingOwed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"PayoutGasTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"TooLittleBacking\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooLittleGas\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultCannotPay\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"received\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"asked\",\"type\":\"uint256\"}],\"name\":\"WrongAmountReceived\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "152a83ec69a144b8093a173ad8d9e57938",
	Bin: "0x6102608060405234610d395761a0e4803803809161001d8285610e56565b8339810190606081830312610d395780516001600160401b038111610d39578101808303916102c08312610d395760405161018081016001600160401b03811182821017610a72576040528251815261007860208401610e79565b6020820190815261008b60408501610e79565b956040830196875261009f60608601610e79565b956060840196875281609f87011215610d39576040519660606100c2818a610e56565b60e088019089858311610d395760808a01905b838210610e2357505060808701998a528460ff8a011215610d3957604051916100fe8284610e56565b826101408b0191878311610d3957905b828210610e0b57505060a08801928352519860038a1015610d395760c08801998a5261013d6101608201610ea0565b9560e08901968752610180820151948515158603610d39576101008a019586528361019f19880112610d395760a06040519761017889610e3b565b6101856101a08601610eb1565b89526101946101c08601610eb1565b60208a01526101a66101e08601610ea0565b60408a01526101208c019889526101ff190112610d3957604051926101ca84610e3b565b6101d76102008201610e8d565b84528261023f82011215610d39576040516101f28682610e56565b80610280830191858311610d39576102208401905b838210610df3575050602086015261021e90610e79565b60408501526101408b019384526102a0810151906001600160401b038211610d39570160c081840312610d39576040519260c084016001600160401b03811185821017610a725760405261027182610e79565b845261027f60208301610e79565b602085015260408201516001600160401b038111610d3957816102a3918401610ec5565b604085015281860151906001600160401b038211610d39576102c6918301610ec5565b85840152608081015160ff81168103610d395761030960208e6101608f6102fa60a06103109860409860808d015201610ea0565b60a08a01520196875201610e79565b9c01610ea0565b9c60643b151560c05265ffffffffffff815151169065ffffffffffff604081602084510151169251015116806101205281610100528260e0528215928315610de8575b508215610ddd575b5050610dce57516001600160a01b031660a0819052801591908215610d5d57505160405190612885908183016001600160401b03811184821017610a7257839261785f84396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06103fd6103e86040870151858d88015260e0870190610f34565b868c0151868203601f19016080880152610f34565b9460ff6080820151168286015201511691015203905ff08015610cc8576001600160a01b03165b60805215610d575760015b6004811015610a935761ff006001549160081b169061ff00191617600155875146148015610d45575b610aa75760a0516001600160a01b031680610cd357506040516109688082016001600160401b03811183821017610a72578291616ef7833903905ff08015610cc8576001600160a01b03165b6101405261016089905287516101805286516001600160a01b038082166101a0529c519c8d166101c0528a51906003821015610a93578a916101e05260019d8e8060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610cb4575b610c8e57506040810180516001600160a01b031615610c7f578c8251815490602085019161ffff67ffffffffffff000060018060401b038551511660018060401b03199068010000000000000000600160801b0360208851015160401b1617600160801b600160c01b0360408851015160801b161760401b169360101b1691161717825560018060a01b0383511660018060a01b0319600254161760025565ffffffffffff6040519451168452516020840190915f915b60038310610c6157505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a1815163ffffffff815116158015610c47575b8015610c2a575b8015610c14575b610c05575f81818e5b60038210610bcf57505050600355604051905f8d835b60038310610bb35750505050907fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a1515f905f5b8b60038210610b7e575050506004555f5b600360ff821610610b455750511515610220528051805160208201516001600160401b0390811691168181189082110218600a81048103818111610b315765ffffffffffff610120511611610b1f57506040015163ffffffff1615610b10575160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b0319161717176013555163ffffffff8116908115610b0157600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610ab6575050503b15610aa757516003811015610a9357610a865763ffffffff5f5b166102405260408051919082016001600160401b03811183821017610a725760405263ffffffff168082526020820192835261c35011610a5d577fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a305148049163ffffffff604092511690601a548264ff000000008351151560201b169164ffffffffff19161717601a5582519182525115156020820152a1604051615f3b9081610fbc823960805181818161042b0152818161191e0152818161207b015281816125fc0152818161387601528181614462015261459a015260a051818181610cf00152818161158901528181612edd015281816141340152818161422b01526159d3015260c05181818161083701528181611149015281816119db015281816122f60152818161249801528181612daf01528181613b94015281816140630152615b90015260e0518181816126830152818161450401528181614a9c015261591f0152610100518181816126ae0152818161452f01528181614ad0015261594b015261012051818181611880015281816118b9015281816126dc01528181614553015281816148fc015281816158a901526158db0152610140518181816104df0152818161127701528181611d1f01528181611f0901526127b50152610160518181816102e20152818161054f01528181610eb001528181611194015281816113be0152818161483c01528181614ca201528181615a690152615ee80152610180518161037d01526101a051818181610bbc0152615a3601526101c051818181610b770152615a0301526101e05181818161291301526129420152610200518161597f01526102205181818161297f0152818161383e01528181613d050152613d2701526102405181614a340152f35b637fed35a360e11b5f5261c35060045260245ffd5b634e487b7160e01b5f52604160045260245ffd5b63ffffffff611c206107d0565b634e487b7160e01b5f52602160045260245ffd5b63c4c321d160e01b5f5260045ffd5b82518251610ad3918391309146916001600160a01b031690610f70565b6003821015610aed5781881b600e0155860160ff166107a7565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b649183916001600160a01b0316903046610f70565b6003821015610aed57818b1b60070155890160ff1661069e565b909192610baa60209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161068d565b6020809163ffffffff8651168152019301910190918e90610658565b909192610bfb60209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b930191018e610642565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff60408301511611610639565b5063ffffffff60408201511663ffffffff60208301511611610632565b5063ffffffff60208201511663ffffffff8251161161062b565b6020809160018060401b038651168152019301910190918f906105d7565b6396fbf84360e01b5f5260045ffd5b8c65ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff61012051168111610520565b6040513d5f823e3d90fd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cc8575f91610cff575b506104a4565b90506020813d602011610d3d575b81610d1a60209383610e56565b81010312610d3957516001600160a01b0381168103610d39575f610cf9565b5f80fd5b3d9150610d0d565b5086516001600160a01b031615610458565b5f61042f565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cc8575f91610d8c575b50610424565b90506020813d602011610dc6575b81610da760209383610e56565b81010312610d3957516001600160a01b0381168103610d39575f610d86565b3d9150610d9a565b63265d356160e01b5f5260045ffd5b111590505f8061035b565b82111592505f610353565b60208091610e0084610eb1565b815201910190610207565b60208091610e1884610ea0565b81520191019061010e565b60208091610e3084610e8d565b8152019101906100d5565b606081019081106001600160401b03821117610a7257604052565b601f909101601f19168101906001600160401b03821190821017610a7257604052565b51906001600160a01b0382168203610d3957565b519065ffffffffffff82168203610d3957565b519063ffffffff82168203610d3957565b51906001600160401b0382168203610d3957565b9080601f83011215610d39578151916001600160401b038311610a72578260051b9060405193610ef86020840186610e56565b8452602080850192820101928311610d3957602001905b828210610f1c5750505090565b60208091610f2984610e79565b815201910190610f0f565b90602080835192838152019201905f5b818110610f515750505090565b82516001600160a01b0316845260209384019390920191600101610f44565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610fb560c082610e56565b5190209056fe60c060405260033611610010575f80fd5b5f5f3560e01c80626760e114612ec0578063022c8cab14612e9757806307ab54c114612e0f5780631cdefecf14612cf8578063200d2ed2146124d557806321b0344f14612281578063223b4b0f1461226657806324b3d2a0146120f95780633db078aa146120cf5780633e7fa1e0146120aa5780635aa6e675146120655780635c975abb1461204257806363caf4e61461201c57806364e2ddf814611f385780636d8a3fd914611ef35780637684e95a14611e085780637b42923614611aeb5780638456cb59146118f85780638ba155d9146116f2578063900cf0cf146116cb57806393dea9a114611636578063ad6f49a3146115e1578063b1c9fe6e146115b8578063b719d03214611573578063bd12436514611206578063bf7b69ee14611042578063c05c1bf714610fcd578063c49bb32814610f62578063c74073a114610d91578063c9503fe214610c94578063ce11e6ab14610c62578063d113b95c14610c3a578063d283e75f14610beb578063d598215b14610ba6578063d6c0b2c414610b61578063d6fd7d2c146106cf578063de242ff4146106a4578063df18e0471461066d578063df6acdf9146103be578063e7fa9f7d146103a0578063e951819614610365578063f1ff614014610311578063fc0c546a146102cc5763fd9ee279146101fc575f80fd5b346102c95760603660031901126102c95761021561444d565b6004356001600160401b038116908181036102c75750601354906001600160401b0382161090811561029b575b8115610271575b506102625761025f61025a36613733565b6148c2565b80f35b6377d6fff360e11b8152600490fd5b905060443563ffffffff8116918282036102975763ffffffff915060801c16115f610249565b8380fd5b90506024356001600160401b0381169081810361029757506001600160401b038260401c161090610242565b825b80fd5b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c957366003190160a08112610361576080136102c957608435906001600160401b0382116102c957608060031983360301126102c957602061035983600401614334565b604051908152f35b5080fd5b50346102c957806003193601126102c95760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50346102c957806003193601126102c9576020601b54604051908152f35b50346102c95760203660031901126102c9576004356001600160401b038111610361576103ef903690600401613307565b91906103f961444d565b610401614b06565b61040961472e565b60ff60015460081c1692600484101561065957600284036106415791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169061045c6135ab565b91803b1561063d57610487938593604051958694859384936312c572c160e11b85526004850161431d565b03915afa801561060357610628575b50506001805461ff00191661030017905560195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561060e57602483858193819563dbbb415560e01b845260048401525af1801561060357610613575b505060195461057c906001600160a01b031661054c614c87565b907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316614b8a565b80610585614e95565b6019549091506001600160a01b031661059c6133ec565b813b1561060e576103446105c8918580946040519687958694626760e160e01b865260048601906130ff565b6103248401525af18015610603576105ee575b505f516020615f1b5f395f51905f525d80f35b816105f8916133cb565b6102c957805f6105db565b6040513d84823e3d90fd5b505050fd5b8161061d916133cb565b6102c957805f610532565b81610632916133cb565b6102c957805f610496565b8480fd5b6396fe8cdd60e01b83526024836106578661316a565bfd5b634e487b7160e01b83526021600452602483fd5b50346102c95760203660031901126102c957602061069161068c613334565b6140e6565b50506001600160801b0360405191168152f35b50346102c957806003193601126102c9576101206106c0614269565b6106cd6040518092613296565bf35b50346102c95760603660031901126102c9576004356001600160401b03811161036157806004016101c060031983360301126102c757602435906001600160401b03821161029757366023830112156102975781600401356001600160401b03811161063d576024830192602436918360061b01011161063d5760443592610755614590565b60ff6001541615610b5257610769836143dd565b6001600160401b03600c54918183169182911603610b44576107956001600160401b03919796976137eb565b16806001600160401b031983161780600c556040519081600d908b905b60038210610af25750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152366101c0820152368b6101e08301376101e03682810182018d9052601f01601f191682018290030190a267ffffffffffffffff60601b61085b7f0000000000000000000000000000000000000000000000000000000000000000615106565b60601b169173ffffffffffffffff00000000ffffffffffffffff19161717600c558593602481019160848201946101448301965b60ff8116906003821015610979576108a78287613666565b35916003821015610965578160011b92600e840154036109575790816108d76108d28e95948c613655565b6143dd565b6108e1828d613666565b35936001600160801b0385168095036109535760ff956001958d602061091961094c976001600160401b03600c5460601c1693613655565b0135916001600160401b0360405196610931886133b0565b16865260208601526040850152606084015250600d01614d72565b011661088f565b8580fd5b6203d6fb60ea1b8c5260048cfd5b634e487b7160e01b8c52603260045260248cfd5b5089945091926101a40191508785855b6109938585614db8565b9050811015610a215760406109b2826109ac8888614db8565b90614ded565b01356109ca6109c5836109ac8989614db8565b614c79565b6003811015610a0d579082916001600160401b036109f960206109f36001976109ac8d8d614db8565b016143dd565b168a52601601602052604089205501610989565b634e487b7160e01b89526032600452602489fd5b50859085825b828110610a6f57505050610a39614c87565b601b54610a46848261358b565b8210610a50578280f35b604493610a5c9161358b565b9063f86ca76360e01b8352600452602452fd5b80610a9d610a88610a836001948787614259565b6137d7565b6020610a95848888614259565b013590614b27565b610aab610a83828686614259565b7f14d63923c936c06954e136d2d9a1e048b1a9c9cd4771d95c56bb345c2a10e7f3602080610ada858989614259565b013592604051938452858060a01b031692a201610a27565b6002608082610b359d9e9d60019487600160609180546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b019301910190919a999a6107b2565b6203d6fb60ea1b8852600488fd5b633998b4d160e11b8652600486fd5b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c95760203660031901126102c957606066ffffffffffffff6001600160401b03610c1a61068c613334565b9193906001600160801b0360405195168552166020840152166040820152f35b50346102c957806003193601126102c95760025461025f9047906001600160a01b0316614d0c565b50346102c957806003193601126102c957610c7b6134ce565b50610180610c876136b9565b6106cd6040518092613267565b50346102c957806003193601126102c957610cad614c87565b601b54810390811115029060ff60015460081c166004811015610d7d5715610cdb575b602082604051908152f35b6040516364a81ff160e11b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa918215610d715791610d3a575b50610d349060209261358b565b90610cd0565b90506020813d602011610d69575b81610d55602093836133cb565b81010312610d6557516020610d27565b5f80fd5b3d9150610d48565b604051903d90823e3d90fd5b634e487b7160e01b82526021600452602482fd5b50346102c95760203660031901126102c957610dab613334565b610db3614590565b604051635b8ce81960e11b81526001600160a01b039190911690602081600481855afa908115610f1d578391610f28575b506001600160a01b03163014801590610e88575b610e76576001805461ff0019166102001790556019548167ffffffffffffffff60a01b610e3c6001600160a01b03198416831760a01c6001600160401b03166137eb565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610f1d578391610ee3575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610df8565b90506020813d602011610f15575b81610efe602093836133cb565b810103126102c757610f0f90613577565b5f610ead565b3d9150610ef1565b6040513d85823e3d90fd5b90506020813d602011610f5a575b81610f43602093836133cb565b810103126102c757610f5490613577565b5f610de4565b3d9150610f36565b50346102c95760603660031901126102c9576004356001600160401b03811161036157610f93903690600401613126565b602435916001600160401b03831161029757366064840111610297576044359163ffffffff8316830361063d5761025f9360040191613828565b50346102c957806003193601126102c9576020604051610fec81613395565b828152015261103e60405161100081613395565b60ff601a5463ffffffff8116835260201c161515602082015260405191829182919091602080604083019463ffffffff815116845201511515910152565b0390f35b50346102c95760203660031901126102c95761105c613334565b90611065614b06565b61106d61472e565b6001600160801b0361107e836140e6565b50501680156111e8576110918184614b27565b60018060a01b03831692838352601c602052604083209366ffffffffffffff855460081c1666ffffffffffffff81146111d45794611192917fe64d1cf92c5cb8b7a5d2674d6d0157fcac8e9f0e35d32ec368b4fce161612cce606060016111c198990161111b81869067ffffffffffffff0082549160081b169067ffffffffffffff001916179055565b6001600160401b03855460401c1666ffffffffffffff604051928a84521660208301526040820152a261116d7f0000000000000000000000000000000000000000000000000000000000000000615106565b600160401b600160801b0382549160401b1690600160401b600160801b031916179055565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316614b8a565b805f516020615f1b5f395f51905f525d80f35b634e487b7160e01b85526011600452602485fd5b50633a8d87ed60e11b81526001600160a01b03909116600452602490fd5b50366003190160c08112610361576080136102c9576084356001600160401b0381116103615780600401908036039060806003198301126102975760a4356001600160401b03811161063d57611260903690600401613307565b91909261126b61472e565b61127485614334565b927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561149657604051632002e18d60e01b8152336004820152608060248201528735949091906001600160a01b0386168603610d65576001600160a01b039095166084830152602485013560a48301819052604486013560c4840152899590946064820135906022190181121561154f5701602460048201359101916001600160401b03821161154f57813603831361154f5783878161134f82968296608060e4850152610104840191613808565b60643560448301528b606483015203925af1908115611568578491611553575b505061138261137d876137d7565b614763565b806113a15750505050506113986111c1916137d7565b6024359061480a565b90919293946113af906137d7565b602435946113bb614c87565b967f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031693604181036114d557806041146114be5760401461149a57508491859386905b803b15611496578795899560ff8894610124976040519b8c9a8b996377aadf6360e11b8b5260018060a01b031660048b01523060248b015260448a01528760648a0152608489015260a48801521660c486015260e48501526101048401525af1801561060357611481575b505061147c916151ca565b6111c1565b8161148b916133cb565b6102c757825f611471565b8780fd5b6001600160ff1b036020820135908116949135939160ff9190911c601b0190611406565b506020810135938135939160400135871a90611406565b9490849293943b1561154f5786946115368692604051988997889687956388b7ab6360e01b875260018060a01b031660048701523060248701528d6044870152866064870152608486015260a485015260e060c485015260e4840191613808565b03925af180156106035761148157505061147c916151ca565b8680fd5b8161155d916133cb565b6102c757825f61136f565b6040513d86823e3d90fd5b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c957806003193601126102c957602060ff60015460081c166106cd604051809261318c565b50346102c95760203660031901126102c9576020633b9aca006001600160401b0361162c611610600435614a9a565b6001600160401b0390613fc060015460401c9160061b161c1690565b1602604051908152f35b50346102c95760203660031901126102c9576116506132f4565b611658614590565b63ffffffff81169081156116bc57600c80546bffffffff00000000000000001916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102c957806003193601126102c95760206001600160401b03600c5416604051908152f35b50346102c95760a03660031901126102c95761170c614590565b6040516117188161337a565b60043565ffffffffffff811681036102c75781523660431215610361576040516117436060826133cb565b8036608411610297576024905b608482106118e057505060208201908152608435906001600160a01b0382168203610297576040830191825265ffffffffffff835116801580156118af575b61186c575081516001600160a01b03161561185d579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b031991600160401b600160801b0360208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b039051166001600160601b03831b600254161760025561185960405180926131f6565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016811161178f565b602080916118ed84613156565b815201910190611750565b50346102c957806003193601126102c95760405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115610f1d578391611ab0575b50159081611a3a575b50611a27576001805460ff8116156119d6575b60ff19161760015580546001600160401b036119978183166137eb565b1680916001600160401b0319161782556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a280f35b6119ff7f0000000000000000000000000000000000000000000000000000000000000000615106565b600160401b600160801b0384549160401b1690600160401b600160801b03191617835561197a565b6301166e8760e11b815233600452602490fd5b6040516303e1469160e61b81529150602090829060049082905afa908115610603578291611a76575b506001600160a01b03163314155f611967565b90506020813d602011611aa8575b81611a91602093836133cb565b8101031261036157611aa290613577565b5f611a63565b3d9150611a84565b90506020813d602011611ae3575b81611acb602093836133cb565b810103126102c7575180151581036102c7575f61195e565b3d9150611abe565b5060403660031901126102c9576004356001600160401b0381116103615736602382011215610361578060040135906001600160401b0382116102c7573660248360071b830101116102c757611b3f61472e565b6040519261010084018481106001600160401b03821117611df4576040528084526020840190808252604085018181526060860160608152608087019383855260a08801938085528060c08a01528060e08a0152611b9b6151fa565b8715611de55760405181815261186081016040528352611bba886137a5565b96815b89811015611d04578060071b8201818c60248301928c611be36084830135948592613791565b52611bfb6044611bf2866137d7565b92013594614a14565b91885185108015611cfa575b8015611cf1575b611c43575b5091611c30918484611c28600198979661521f565b338c5161524f565b5f198a5101908951018952895201611bbd565b611c5590611c508661586f565b61529f565b611c5e84614a9a565b6003811015611cdd57918f94809492848f97600199986001600160401b03603f8e611c309a8e1b6006015490501660400316905260ff821690528d65ffffffffffff8a5460101c169065ffffffffffff611cc28c611cbb86615902565b01946144f9565b16905281808211911802188b5292945094955091508e611c13565b634e487b7160e01b88526032600452602488fd5b508c5115611c0e565b508a518511611c07565b82878a611d1d60e08f611d168161529f565b0151615322565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561029757908390604051928391631c438dc560e11b8352606483013360048501526024356024850152606060448501528151809152602060848501920190855b818110611dc9575050508383809203925af18015610f1d57611db3575b506111c190513361480a565b91611dc2816111c193946133cb565b9190611da7565b8251845289965087955060209384019390920191600101611d8a565b63ade576c560e01b8152600490fd5b634e487b7160e01b82526041600452602482fd5b50346102c95760603660031901126102c95760043560ff8116810361036157602435906001600160401b0382168092036102c757604435611e4881613560565b91611e5660405193846133cb565b818352611e6282613560565b602084019490601f1901368637601682019160031115865b848110611ec557878688604051928392602084019060208552518091526040840192915b818110611eac575050500390f35b8251845285945060209384019390920191600101611e9e565b81611cdd5780611ed76001928561358b565b8952846020526040892054611eec8289613791565b5201611e7a565b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c95760403660031901126102c957611f52614590565b604051611f5e81613395565b611f666132f4565b8082526024359081151582036102975763ffffffff61c350916020850193845216106120045781611ffe9163ffffffff7fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a3051480494511664ff00000000601a549251151560201b169164ffffffffff19161717601a5560405191829182919091602080604083019463ffffffff815116845201511515910152565b0390a180f35b60016212ca5d60e11b0319835261c350600452602483fd5b50346102c95760603660031901126102c957612036614590565b61025f61025a36613733565b50346102c957806003193601126102c957602060ff600154166040519015158152f35b50346102c957806003193601126102c9576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102c957806003193601126102c9576120c36134ce565b50610180610c876136f6565b5060803660031901126102c9576120e461472e565b6120ed33614763565b6111c16024353361480a565b50346102c95760c03660031901126102c9573660c4116102c957606060405161212282826133cb565b81368237826004935b60ff811660038110156121cc5760038110156121b95760ff91816121b160019360061b89016040516020808201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af84526001600160401b0361218d82613156565b16604084015201358a8201528981526121a76080826133cb565b5190209187613666565b52011661212b565b603286634e487b7160e01b5f525260245ffd5b505090826001600160401b03600c5416916040516020810191829095905b60038210612250576020610359878787878281526122096080826133cb565b519020604051927ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59886850152604084015281830152815261224b6080826133cb565b614674565b60208060019289518152019701910190956121ea565b50346102c957806003193601126102c95760206103596135ab565b50346102c95760603660031901126102c957366064116102c9576122a3614590565b6005546004546003546001600160401b03909216918215159163ffffffff604091821c81169290911c1682612484575b505061247257506001600160601b03600354166004556001600160401b0361231a7f0000000000000000000000000000000000000000000000000000000000000000615106565b166001600160401b0319600554161760055560405161233a6060826133cb565b6004815b6064821061245557505063ffffffff81511615801561243b575b801561241e575b8015612408575b6123f9578181815b600381106123cf5750506003556040519082825b600382106123b357847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff865116815201930191019091612382565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b1916179301910161236e565b63102722ab60e21b8252600482fd5b50620186a063ffffffff60408301511611612366565b5063ffffffff60408201511663ffffffff6020830151161161235f565b5063ffffffff60208201511663ffffffff82511611612358565b813563ffffffff81168103610d655781526020918201910161233e565b63115fd03960e31b8252600452602490fd5b6001600160401b039192506124cb906124bc7f0000000000000000000000000000000000000000000000000000000000000000615106565b9381808211911802188461358b565b9116105f806122d3565b50346102c957806003193601126102c9576040516124f28161334a565b8181528160208201528160408201528160608201528160808201528160a082015261251b613481565b60c08201528160e08201528161010082015281610120820152606061014082015260609060405161254c83826133cb565b823682376101608201526040516125628161337a565b60405161256f84826133cb565b83368237815260405161258284826133cb565b833682376020820152836040820152610180820152826101a08201526125a661349f565b6101c08201526125b46134ce565b6101e082015282610200820152826102208201526125d06134ce565b6102408201526102606125e161351a565b910152600154601954600c54604051630859bc9d60e31b81527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169593600881901c60ff169392916020816004818b5afa908115612ced578691612cb1575b506040516323784bad60e11b815286816004818c5afa908115612ca6578791612c06575b506040519061267a8261337a565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016825265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016602083015265ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016604083015261270961349f565b50604051926127178461337a565b6001600160401b0360015460401c1684526001600160401b0360015460801c16602085015260015460c01c604085015260018060a01b03600254166040519461275f8661337a565b65ffffffffffff8760101c1686526020860152604085015261277f6134ce565b506127886136b9565b946127916134ce565b5061279a6136f6565b976127a3614269565b996040519d8e6127b28161334a565b527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208f01526004811015612bf257918d60806001600160401b038f9460ff9796958896604086015260018060a01b0382169085015260a01c1691015216151560a08d015260405161282d8161337a565b6001600160401b038b548181168352818160401c16602084015260801c16604082015260c08d01526001600160401b03871660e08d01526001600160401b03878c1c166101008d0152166101208b01526101408a01526101608901526040516128958161337a565b60405163ffffffff6003548181168352818160201c16602084015260401c1660408201526128c389826133cb565b815260405163ffffffff6004548181168352818160201c16602084015260401c1660408201526128f389826133cb565b60208201526001600160401b0360055416604082015261018089015260037f00000000000000000000000000000000000000000000000000000000000000001015612bde579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08a01526101c08901526101e088015260401c166102008601527f00000000000000000000000000000000000000000000000000000000000000001515610220860152610240850152610260840152604051916020835260018060a01b03845116602084015260018060a01b0360208501511660408401526129ec60408501518285019061318c565b60018060a01b03908401511660808301526001600160401b0360808401511660a083015260a0830151151560c08301526001600160401b03604060c08501518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b818110612bbf57505050610160840151816101c085015b60038210612ba1575050506001600160401b036040610180860151612ae861022087018251613199565b612afb6020820151610280880190613199565b0151166102e08401526101a0840151906003821015612b8d5750610260839461103e92610300860152612b386101c08201516103208701906131f6565b612b4c6101e08201516103c0870190613267565b63ffffffff610200820151166105408601526102208101511515610560860152612b80610240820151610580870190613267565b0151610700840190613296565b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff865116815201930191019091612abe565b82516001600160a01b0316855260209485019490920191600101612aa7565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b90503d8088833e612c1781836133cb565b810190602081830312611496578051906001600160401b038211612ca257019080601f83011215611496578151612c4d81613560565b92612c5b60405194856133cb565b81845260208085019260051b820101928311612c9e57602001905b828210612c86575050505f61266c565b60208091612c9384613577565b815201910190612c76565b8980fd5b8880fd5b6040513d89823e3d90fd5b90506020813d602011612ce5575b81612ccc602093836133cb565b81010312610953575160ff81168103610953575f612648565b3d9150612cbf565b6040513d88823e3d90fd5b50346102c95760203660031901126102c9576004356001600160401b03811680910361036157612d2661444d565b60015460ff811615612e00578254916001600160401b03831690818103612deb575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff191660015567ffffffffffffffff60801b612dd37f0000000000000000000000000000000000000000000000000000000000000000615106565b60801b16906001600160401b0360801b191617815580f35b6371cf511d60e11b8552600452602452604483fd5b633998b4d160e11b8352600483fd5b50346102c95760403660031901126102c9576004356001600160401b03811161036157612e40903690600401613126565b9190602435906001600160401b0382116102c7573660648301116102c75763ffffffff3611612e7f5761025f929363ffffffff36169260040191613828565b6306dfcc6560e41b8352602060045236602452604483fd5b50346102c957806003193601126102c957610320612eb36133ec565b6106cd60405180926130ff565b34610d6557610340366003190112610d65573661032411610d65577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316338190036130ec5761010061ff00196001541617600155612f77612f5a612f3e6001600160401b03612f376013614f77565b9290614e64565b166001600160401b03196014541617601455610324359061358b565b6001600160401b0360135460401c16908180821091180218614e64565b600160401b600160801b036014549160401b1690600160401b600160801b03191617601455612fa542614e64565b6014805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055610e1042045f81815260156020525b60198110806130e2575b1561307b57612ff78161442e565b356130028284614440565b5f52601560205260405f205561302061301a8261442e565b35614e64565b6001600160401b038060145416911601906001600160401b038211613067576001600160401b0361306292166001600160401b03196014541617601455614420565b612fdf565b634e487b7160e01b5f52601160045260245ffd5b60405163e7fa9f7d60e01b8152602081600481875afa9081156130d7575f916130a5575b50601b55005b90506020813d6020116130cf575b816130c0602093836133cb565b81010312610d6557518161309f565b3d91506130b3565b6040513d5f823e3d90fd5b5081811115612fe9565b63ff0418ed60e01b5f523360045260245ffd5b905f905b6019821061311057505050565b6020806001928551815201930191019091613103565b9181601f84011215610d65578235916001600160401b038311610d65576020808501948460051b010111610d6557565b35906001600160401b0382168203610d6557565b600481101561317857600452565b634e487b7160e01b5f52602160045260245ffd5b9060048210156131785752565b905f905b600382106131aa57505050565b60208060019263ffffffff86511681520193019101909161319d565b905f905b600382106131d757505050565b6020806001926001600160401b038651168152019301910190916131ca565b60809065ffffffffffff8151168352613217602082015160208501906131c6565b604001516001600160a01b0316910152565b606080916001600160401b0381511684526001600160801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b6003821061327857505050565b602060808261328a6001948751613229565b0193019101909161326b565b9060c060406132f2936132d684825163ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b6132e8602082015160608601906131c6565b01519101906131c6565b565b6004359063ffffffff82168203610d6557565b9181601f84011215610d65578235916001600160401b038311610d655760208381860195010111610d6557565b600435906001600160a01b0382168203610d6557565b61028081019081106001600160401b0382111761336657604052565b634e487b7160e01b5f52604160045260245ffd5b606081019081106001600160401b0382111761336657604052565b604081019081106001600160401b0382111761336657604052565b608081019081106001600160401b0382111761336657604052565b90601f801991011681019081106001600160401b0382111761336657604052565b61032090816040516133fe82826133cb565b3690376040519161340f81846133cb565b368337610e104204905f5b60198110908180613477575b15613470576134358185614440565b5f52601560205260405f2054911561345c57613457918160051b860152614420565b61341a565b634e487b7160e01b5f52603260045260245ffd5b5090915050565b5083811115613426565b6040519061348e8261337a565b5f6040838281528260208201520152565b604051906134ac8261337a565b5f60408382815281516134c06060826133cb565b606036823760208201520152565b6040519060606134de81846133cb565b825f5b8281106134ed57505050565b6020906040516134fc816133b0565b5f81525f838201525f60408201525f606082015281840152016134e1565b604051906135278261337a565b81613530613481565b81526040606091815161354384826133cb565b83368237602082015281519261355981856133cb565b3684370152565b6001600160401b0381116133665760051b60200190565b51906001600160a01b0382168203610d6557565b9190820180921161306757565b8181029291811591840414171561306757565b6136526001600160401b03600c54166019546135c56134ce565b506135d66135d16136b9565b614632565b6135de6134ce565b506135ea6135d16136f6565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c0815261224b60e0826133cb565b90565b90600381101561345c5760061b0190565b90600381101561345c5760051b0190565b90604051613684816133b0565b60606001829480546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b604051906136c68261337a565b60065f835b600382106136d857505050565b600260206001926136e886613677565b8152019301910190916136cb565b604051906137038261337a565b600d5f835b6003821061371557505050565b6002602060019261372586613677565b815201930191019091613708565b6060906003190112610d65576040519061374c8261337a565b816004356001600160401b0381168103610d655781526024356001600160401b0381168103610d655760208201526044359063ffffffff82168203610d655760400152565b805182101561345c5760209160051b010190565b906137af82613560565b6137bc60405191826133cb565b82815280926137cd601f1991613560565b0190602036910137565b356001600160a01b0381168103610d655790565b6001600160401b03166001600160401b0381146130675760010190565b908060209392818452848401375f828201840152601f01601f1916010190565b92919390613834614b06565b61383c61472e565b7f000000000000000000000000000000000000000000000000000000000000000061405e575b801561404f57600c546001600160401b03167f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165f5b838110613e9b57505050606093604051916138bb86846133cb565b5f5b868110613e7457505f5b60ff811660038110156139355760ff9161392e8a896139268561391d6139138261390d816139088f8f8f60019f6109c5613901918f614c56565b1691614c02565b613655565b96614c56565b6020810190614c24565b9290918c613666565b51938661546a565b01166138c7565b50509294955092505f935f935b600360ff86161015613cf65761395e60ff869594951685613666565b516080526003851015935f5b6020608051015180821015613cd6578161398391614440565b9561345c57603f8760011b600d0154166040036001600160401b0381116130675760805180516040909101519097906139cd6001600160401b03841680841881851002188561358b565b90815f19810111613067576139e5915f190190613791565b51603484028901906139fc8b60011b600d01613677565b6001600160401b038516848118818610028082149118603480820291909104141715613067578d90613a416001600160401b0387168681188188100218603402614575565b9b613a4f6040519d8e6133cb565b6001600160401b0387168681188188100218603402808e528d90602090613a7590614575565b910190601f19013682378d519160348a0201905e805160a0528c6001600160401b0360a051169c826001600160801b038f946020015116965f9f66ffffffffffffff60a05160081c165f528460160160205260405f2054905b6001600160401b038c16808c18818d10021881018710613bfe57505050613b87613b816001600160401b039895613bf99c9b9a9895613be598957f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc613b5f87613b798f998a6703ffffffffffffff8160ff93511660061c16600160a01b5c5f600160a01b5d60405196878097613229565b608086015260c060a08601521696169460c0830190615aa4565b0390a3614e64565b94615342565b6001600160801b03613bb87f0000000000000000000000000000000000000000000000000000000000000000615106565b918360405197613bc7896133b0565b1687521660208601521660408401528201528c60011b600d01614d72565b81831681109082841618029116189061358b565b61396a565b909198956001019560ff87168015613cba575b60018481921c1614613c545760349060298b015160d01c01996015810151891c5c80613c42575b505b019190613ace565b613c4e90828a8a615d09565b5f613c38565b98603490613c6188615cf0565b845160061c6703ffffffffffffff166001600160401b03613c818a614e64565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff8b1692a3613c3a565b600888901c5f9081526016880160205260409020549350613c11565b506001919550613cea9060ff93979861358b565b96011693929192613942565b935093919450508015613e65577f0000000000000000000000000000000000000000000000000000000000000000907f0000000000000000000000000000000000000000000000000000000000000000613e50575b50613d90575b5090505f5f516020615f1b5f395f51905f525d613d6c614c87565b601b5490818110613d7b575050565b63f86ca76360e01b5f5260045260245260445ffd5b5f5b60ff81166003811015613e4457613da882614dfd565b65ffffffffffff613db8856144f9565b1691818082109118021810613e39575f5b858110613ddf575050600160ff915b0116613d92565b613df16108d283613908848a89614c02565b600384101561345c576001600160401b03808560011b600d015416911690818110613e20575050600101613dc9565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91613dd8565b5050509050805f613d51565b9050637fffffff600c5460411c16115f613d4b565b63f2ce93c560e01b5f5260045ffd5b602090604051613e838161337a565b5f81525f8382015288604082015281860152016138bd565b909194929695613eac828983614c02565b9360609560405198613ebe888b6133cb565b87368b375f5b60ff81166003811015613f4f5760ff918c613f47838d613ee66001968f613655565b90604051906020808301937f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af85526001600160401b03613f2582613156565b1660408501520135818301528152613f3e6080826133cb565b51902092613666565b520116613ec4565b505099955095909693929197604051602081019182905f915b6003831061403957505050908183613fcc949352613f876080826133cb565b51902090604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598602084015286604084015281830152815261224b6080826133cb565b90613fe5613fdb82878b614c02565b60c0810190614c24565b9290843b15610d65575f9161400e60405195869384936312c572c160e11b85526004850161431d565b0381865afa9182156130d757600192614029575b50016138a0565b5f614033916133cb565b5f614022565b6020806001928451815201920192019190613f68565b6326190c7560e11b5f5260045ffd5b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b0361409382615106565b166001600160401b038360a01c16146140d75767ffffffffffffffff60a01b906140bc90615106565b60a01b16906001600160401b0360a01b191617600c55613862565b634bf6f02560e11b5f5260045ffd5b6001600160a01b03165f818152601c602052604090205490919060ff81168015614228575b801561420f575b6141ea575060405163d283e75f60e01b815260048101929092526060826024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156130d7575f5f935f93614175575b50929190565b92505091506060813d6060116141e2575b81614193606093836133cb565b81010312610d65578051916001600160801b0383168303610d655760208201519166ffffffffffffff83168303610d655760400151926001600160401b0384168403610d65579192915f61416f565b3d9150614186565b8091925060801c916001600160401b0366ffffffffffffff8360081c169260401c1690565b5060ff60015460081c1660048110156131785715614112565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161561410b565b919081101561345c5760061b0190565b61427161351a565b9060405161427e8161337a565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff8116600381101561431757816142ee6001600160401b0361430c6001946142f46142e760ff98614dfd565b9590614e64565b94614e64565b88519084614303848d51613666565b91169052613666565b9116905201166142ba565b50505050565b604090613652949281528160208201520191613808565b61433d816137d7565b604080517f976857ff3549736639259533761402dafca1262c63e75a156fcd6018f94aa3eb60208201526001600160a01b03928316918101919091529060043590811690819003610d65576060820152602435608082015260443563ffffffff8116809103610d65576136529260409160a084015260643560c0840152602081013560e08401520135610100820152610100815261224b610120826133cb565b356001600160401b0381168103610d655790565b3563ffffffff81168103610d655790565b811561440c570490565b634e487b7160e01b5f52601260045260245ffd5b5f1981146130675760010190565b601981101561345c5760051b60040190565b9190820391821161306757565b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156130d7575f916144bf575b506001600160a01b031633036144ac57565b630bd4212160e11b5f523360045260245ffd5b90506020813d6020116144f1575b816144da602093836133cb565b81010312610d65576144eb90613577565b5f61449a565b3d91506144cd565b60ff168061452657507f000000000000000000000000000000000000000000000000000000000000000090565b600103614551577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b03811161336657601f01601f191660200190565b614598615183565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166145cb36614575565b6145d860405191826133cb565b3681526020810190365f83375f60203683010152519020813b15610d65575f9160448392604051948593849263967fee2960e01b845233600485015260248401525af180156130d7576146285750565b5f6132f2916133cb565b6060815101519060606040816020840151015192015101516040519160208301938452604083015260608201526060815261466e6080826133cb565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261470960c0826133cb565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b5f516020615f1b5f395f51905f525c6147545760015f516020615f1b5f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b600435906001600160a01b0382168203610d655761480791602435916147896004614a14565b916147926151fa565b61479b8461586f565b6147a48161521f565b6148026147b085614a9a565b916147e8633b9aca006001600160401b036147e1866001600160401b0390613fc060015460401c9160061b161c1690565b1602615322565b604051945f865260c086016040528660643592868861524f565b615ac8565b50565b9190614814614c87565b6040516323b872dd60e01b5f9081526001600160a01b039586166004523060245260448490527f00000000000000000000000000000000000000000000000000000000000000009095169460209060648180895af19060015f51148216156148a1575b6040525f6060521561488e576132f29293506151ca565b83635274afe760e01b5f5260045260245ffd5b9060018115166148b957853b15153d15161690614877565b503d5f823e3d90fd5b6001600160401b0381511660208201906001600160401b038251169081808210911802186148f3600a820482614440565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001611614a025750604082019163ffffffff835116156149f3577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da92606092614961615058565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b161790556149b7615058565b6149f0604051809263ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565ba1565b638d441a4760e01b5f5260045ffd5b6309e74dbb60e01b5f5260045260245ffd5b60400163ffffffff614a25826143f1565b166103848110614a60575b42017f00000000000000000000000000000000000000000000000000000000000000000164ffffffffff16919050565b614a73575064ffffffffff610e10614a30565b614a8163ffffffff916143f1565b6385884ce360e01b5f521660045261038460245260445ffd5b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff168111614ace57505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff1610614b0157600190565b600290565b60ff60015416614b18576132f2615183565b63a792dfa360e01b5f5260045ffd5b90614b3a614b3482615342565b92615373565b916001600160801b03835460801c91169003916001600160801b03831161306757614b8592614b7d91906001600160801b0382549181199060801b169116179055565b601b54614440565b601b55565b916040519163a9059cbb60e01b5f5260018060a01b031660045260245260205f60448180865af19060015f5114821615614bea575b60405215614bca5750565b635274afe760e01b5f9081526001600160a01b0391909116600452602490fd5b9060018115166148b957823b15153d15161690614bbf565b919081101561345c5760051b8101359060de1981360301821215610d65570190565b903590601e1981360301821215610d6557018035906001600160401b038211610d6557602001918136038313610d6557565b90600381101561345c5760051b81013590603e1981360301821215610d65570190565b3560ff81168103610d655790565b6040516370a0823160e01b81523060048201526020816024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156130d7575f91614cdd575090565b90506020813d602011614d04575b81614cf8602093836133cb565b81010312610d65575190565b3d9150614ceb565b814710614d5b575f808093819382604051614d286020826133cb565b526001600160a01b03165af115614d3b57565b3d15614d4c576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b8151602083015160408085015160c01b6001600160c01b0319166001600160401b0390931691901b600160401b600160c01b031617178155606090910151600190910155565b903590601e1981360301821215610d6557018035906001600160401b038211610d6557602001916060820236038313610d6557565b919081101561345c576060020190565b90614e086013614f77565b601393919354936001600160401b038086169560401c169460ff819416614e3d575b5082039084039181111502928111150290565b614e5c919350614e5190600a810490614440565b94600a810490614440565b93915f614e2a565b6001600160401b038111614e7e576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6014546001600160401b038160801c1691614edd614eb38442614440565b63ffffffff614ed2601354926001600160401b038460401c1690613598565b9160801c1690614402565b6001600160401b038360401c16908103908111150290610e108042049404926019614f088587614440565b1015614f6e579293926001600160401b03165b84841180614f63575b15614f5c5760181984019084821161306757614f4c915f52601560205260405f205490614440565b928015613067575f190192614f1b565b9350909150565b506019841015614f24565b505f9350909150565b6001810154906001600160401b038260801c1692614fb6614f988542614440565b63ffffffff614ed28554926001600160401b038460401c1690613598565b6001600160401b038460401c16908103908111150290610e108042049504936019614fe18688614440565b101561504d579394600293909301936001600160401b03165b85841180615042575b1561503a576018198401908482116130675761502a915f528560205260405f205490614440565b928015613067575f190192614ffa565b945091509150565b506019841015615003565b5092509250505f9190565b61509f6150706001600160401b03612f376013614f77565b166001600160401b031960145416176014556001600160401b0360135460401c16908180821091180218614e64565b600160401b600160801b036014549160401b1690600160401b600160801b031916176014556150cd42614e64565b6014805467ffffffffffffffff60801b191660809290921b67ffffffffffffffff60801b16919091179055610e1042045f526015602052565b156151765760405163a3b1b31d60e01b815260208160048160645afa80156130d7575f9061513d575b6001600160401b0391501690565b506020813d60201161516e575b81615157602093836133cb565b81010312610d65576001600160401b03905161512f565b3d915061514a565b6001600160401b03431690565b60ff60015460081c166004811015613178576001811415806151bf575b6151a75750565b6396fe8cdd60e01b5f526151ba9061316a565b60245ffd5b5060028114156151a0565b6151d2614c87565b90810390811115028181036151e5575050565b630ffb20d760e11b5f5260045260245260445ffd5b60015460ff8116614b185760081c60ff16600481101561317857600181036151a75750565b6152288161596e565b61522f5750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b94939160549391928651870193600160581b600160f81b039060581b16600160f81b17602085015260081b9160301b906001600160601b03199060601b1617176035820152015260548151019052565b6060810160548151510491821561531d575f9260ff825116908351916152d760a085019182519460c087019586519003913390615ac8565b505192633b9aca0060e08201926001600160401b0361531260ff86519551166001600160401b0390613fc060015460401c9160061b161c1690565b160202019052525152565b505050565b80340361532c5750565b6323b18f5f60e01b5f523460045260245260445ffd5b6001600160801b03811161535c576001600160801b031690565b6306dfcc6560e41b5f52608060045260245260445ffd5b6136526001600160801b0366ffffffffffffff6154416001600160401b0361541561539d876140e6565b92919590604051996153ae8b6133b0565b60018b528260208c01921682528560408c01951685528860608c019816885260018060a01b03165f52601c60205260405f209951151560ff80198c54169116178a555116889067ffffffffffffff0082549160081b169067ffffffffffffff001916179055565b5186546fffffffffffffffff00000000000000001916911660401b600160401b600160801b0316178555565b5183546001600160801b0316911660801b6fffffffffffffffffffffffffffffffff1916178255565b939095929195600385101561345c578460011b61548c8482600d015499615c50565b95909515615856575084158015615832575b615827576154ab836143dd565b6001600160401b03808b169116036001600160401b038111613067576001600160401b031694808611615804579060346154e887600e9594614440565b02018089529101546154f9856137a5565b9160405160348702820192602085019260208301915b8582106157e7575050505050508060408801525f198401908482116130675760209161553a91613791565b51910135036157d1579063ffffffff61556992969396169081808210911802186001600160401b03831661358b565b93835193856001600160401b0384169361558286614dfd565b908096829861559081615902565b65ffffffffffff6155a0836144f9565b169a66ffffffffffffff8760081c165f5282601601602052600160405f2054945b019d8e116157a85760298d015160d01c908d5160f81c6002811490811561579d575b50158015615793575b801561578a575b61575d5760ff8f9e9f168015615741575b60018681921c161461573357808211801561572a575b61564b5781600192603492039c039e601581015160601c805c602983015160d01c01905d5b019c90889e9b916155c1565b969750505050506001600160401b039498959950602097506156b991615725976156a3925b039384918761569161568c6156856013614f77565b969061358b565b614e64565b1688196014541617601455039061358b565b8460135460401c16908180821091180218614e64565b600160401b600160801b036014549160401b1690600160401b600160801b031916176014556156e742614e64565b601454908460801b9060801b16908460801b191617601455610e1042045f526015865261571960405f2091825461358b565b905516905f1901614440565b910152565b508b821161561a565b9a9d6001915060349061563f565b60088f901c5f9081526016860160205260409020549550615604565b6001600160401b038f60ff6157728792614e64565b916379dd2e9b60e11b5f52166004521660245260445ffd5b508c82116155f3565b50828211156155ec565b60039150145f6155e3565b9596505050506001600160401b03949850602097506156b991615725976156a3929b979b615670565b60ff8463ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e602060346054852092838752019401939061550f565b6001600160401b038a60ff8a6330283d7560e11b5f52166004521660245260445ffd5b505050505092505050565b506001600160401b0389166001600160401b0361584e856143dd565b16111561549e565b60ff886306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60015460101c169081811080156158d1575b615890575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111615888565b60ff168061590f57505f90565b6001036159425765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f0000000000000000000000000000000000000000000000000000000000000000166159a857505f90565b8015908115615a9a575b8115615a67575b8115615a34575b8115615a01575b81156159d1575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506159c7565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506159c0565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506159b9565b30811491506159b2565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9392600385101561345c578460011b9182600601918254916001600160401b038316978860061c6703ffffffffffffff169160405190615b378288600160609180546001600160401b03811685526001600160801b038160401c16602086015260c01c60408501520154910152565b6080820160a09052600160a01b6001900316926001600160401b03169160ff16908060a08101615b67908b615aa4565b037f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8291a4615bb47f0000000000000000000000000000000000000000000000000000000000000000615106565b85516001600160401b036054820481169990990190981660c09190911b6001600160c01b031916604093841c6001600160801b03908116931692909201831b600160401b600160c01b0316919091178117909255600792909201805492519195929390926020808301939190920182019181015b828410615c36575050505055565b909192948252603485825e60548083209501929190615c28565b9091821580159081615cd6575b50615ccc5760405192820183805b828510615c8857603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015615caf5780828092873701935b018490615c6b565b601b90826033198701875e601a6001820160158801370193615ca7565b5f92508291508190565b905061345c576001600160f81b031982358116145f615c5d565b60406001915f1990081b600160a01b5c17600160a01b5d565b9192906029601585015160601c94015160d01c91615d278186615e62565b615e595780615d37848093614440565b865d141580615e49575b6143175760ff601a5460201c1680615e37575b615e2857615d6182615342565b90615d6b85615373565b916001600160801b03835460801c911601916001600160801b038311613067576001600160401b03604092615dd87fb480212e12ceea5f4ebaf7a968459ea8e4bf0e632b814735158f3fba9c1883d39560ff94906001600160801b0382549181199060801b169116179055565b615de486601b5461358b565b601b55615df081615cf0565b615e146703ffffffffffffff835f19615e0885614e64565b011660061c1691614e64565b9582855197168752602087015216941692a4565b6338db6bf160e21b5f5260045ffd5b50615e435a8330615eb7565b15615d54565b50615e548285615e62565b615d41565b505050505f905d565b90601a549063ffffffff821691643fffffffc05a9160061b168381046040148415171561306757603f90049061271082018092116130675710615ea85761365292615eb7565b632eea15db60e11b5f5260045ffd5b60405163a9059cbb60e01b81526001600160a01b03909116600482015260248101919091526020915f9160449183907f000000000000000000000000000000000000000000000000000000000000000090f160015f5114601f3d11163d1517169056fe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f0060a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109259081610043823960805181818161032b01526104530152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b7146106c25780630bb4b6aa146106295780632002e18d1461037657806338871b8a1461020b5780635e280f11146101e4578063d4205af1146100c35763dbbb415514610065575f80fd5b346100bf5760203660031901126100bf5761007e6106ed565b5f54906001600160a01b03821633036100ac576001600160a01b03166001600160a01b031991909116175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100bf5760403660031901126100bf576100dc6106ed565b6024356001600160401b0381116100bf576100fb903690600401610703565b9091610106826107d0565b906101146040519283610762565b828252610120836107d0565b6020830190601f19013682376001600160a01b03909116905f5b8481101561019757825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f2054168551821015610183576020600193870101520161013a565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101c2575050500390f35b82516001600160401b03168452859450602093840193909201916001016101b4565b346100bf575f3660031901126100bf575f546040516001600160a01b039091168152602090f35b346100bf5760603660031901126100bf576102246106ed565b6044356001600160401b0381116100bf57610243903690600401610703565b5f54909291906001600160a01b031633036100ac5760018060a01b03821690815f52600260205261027760405f2093610783565b6024350361036357604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100bf57826040916103199360051b80918484013781010301601f198101835282610762565b51902090556001600160401b0361034f7f00000000000000000000000000000000000000000000000000000000000000006107e7565b825467ffffffffffffffff19169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100bf5760803660031901126100bf5761038f6106ed565b6024356001600160401b0381116100bf578036039160806003198401126100bf575f546044359290606435906001600160a01b031633036100ac5760048201356001600160a01b038116959091908683036100bf57865f52600260205260405f2094875f52600160205260405f20875f526020526001600160401b0360405f2054166106125785546044860135036105ff576024850135804210156105ed57506001600160a01b031687141593846104f8575b505050506104e557600191926104777f00000000000000000000000000000000000000000000000000000000000000006107e7565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526104d5606083610762565b8219915190201691161790555f80f35b82634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100bf5701916004830135926001600160401b0384116100bf576024019183360383136100bf5761053c84848361086f565b5060048195929510156105d95788901594856105c6575b5050831561056b575b50505090501584808080610442565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d1116168085808061055c565b6001600160a01b03161493508789610553565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b87631b4178cb60e31b5f5260045260245ffd5b86886315f7619f60e11b5f5260045260245260445ffd5b346100bf5760203660031901126100bf576106426106ed565b5f6040805161065081610733565b828152826020820152015260018060a01b03165f526002602052606060405f2060405161067c81610733565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100bf5760203660031901126100bf5760206106e56106e06106ed565b610783565b604051908152f35b600435906001600160a01b03821682036100bf57565b9181601f840112156100bf578235916001600160401b0383116100bf576020808501948460051b0101116100bf57565b606081019081106001600160401b0382111761074e57604052565b634e487b7160e01b5f52604160045260245ffd5b90601f801991011681019081106001600160401b0382111761074e57604052565b6001600160a01b03165f908152600260209081526040918290208054600190910154835192830191825267ffffffffffffffff1916828401529181526107ca606082610762565b51902090565b6001600160401b03811161074e5760051b60200190565b156108625760405163a3b1b31d60e01b815260208160048160645afa8015610857575f9061081e575b6001600160401b0391501690565b506020813d60201161084f575b8161083860209383610762565b810103126100bf576001600160401b039051610810565b3d915061082b565b6040513d5f823e3d90fd5b6001600160401b03431690565b9060418303610899576108929250602081013591604082359201355f1a906108a3565b9192909190565b50505f9160029190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0841161091a579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610857575f516001600160a01b0381161561091057905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106d857612885803803809161001c82856106dc565b83398101906020818303126106d8578051906001600160401b0382116106d857019060c0828203126106d8576040519160c083016001600160401b038111848210176105955760405261006e816106ff565b835261007c602082016106ff565b6020840190815260408201519092906001600160401b0381116106d857816100a5918401610713565b60408501908152606083015190916001600160401b0382116106d8576100cc918401610713565b926060850193845260808301519260ff841684036106d8576080860193845260a0015163ffffffff811681036106d85760a0860190815260643b151560a05263ffffffff815116156106c9575163ffffffff16608052516001600160a01b031693841561067c575f546001600160a01b0316851480156106b3575b801561069e575b61068b57600180546001600160a01b0319168617905561016c6107d6565b61017461081b565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b031692831561067c576001546001600160a01b03168414610669575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610650575050610224925003866106dc565b5f5b85518110156102b3576102398187610782565b5161024381610861565b156102a15790816001925f5260096020525f5260096020525f600260408220828155828582015501556102768188610782565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a201610226565b635127298560e11b5f5260045260245ffd5b50836102bd6107d6565b6102c561081b565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25191518251929060ff8116600381108015610647575b801561063a575b610623575f5b60035481101561037e5760035481101561036a577fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b8101546001600160a01b03165f908152600460205260409020805460ff1916905560010161030c565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106105bb5750506001546001600160a01b03165f8181526004602052604090205490915060ff166105a957508251916001600160401b03831161059557680100000000000000008311610595576003548360035580841061056a575b5060208401928360035f5260205f205f5b83811061054d57505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b81811061052e57867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b81518051821015610506576001600160a01b0390610486908390610782565b51600154911691906001600160a01b031682146104f3576104a682610950565b506020600554116104e4576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a201610467565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611eba90816109ab82396080518181816104710152611807015260a051816107c60152f35b82516001600160a01b0316855260209485019490920191600101610430565b82516001600160a01b0316818301556020909201916001016103f2565b60035f52838060205f20019103905f5b8281106105885750506103e1565b5f8282015560010161057a565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036105cd8388610782565b51166001600160a01b0390911610156106145760016001600160a01b036105f48388610782565b511691825f52600460205260405f208260ff198254161790550190610383565b63af39015160e01b5f5260045ffd5b849063b8f1f4df60e01b5f5260045260245260445ffd5b508460011c811115610306565b508481116102ff565b845483526001948501948a94506020909301920161020f565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561014e565b50845f52600460205260ff60405f205416610147565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761059557604052565b51906001600160a01b03821682036106d857565b9080601f830112156106d8578151916001600160401b038311610595578260051b906040519361074660208401866106dc565b84526020808501928201019283116106d857602001905b82821061076a5750505090565b60208091610777846106ff565b81520191019061075d565b805182101561036a5760209160051b010190565b805482101561036a575f5260205f2001905f90565b60028110156107c2575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107e75f6107ab565b541615610819576107f75f6107ab565b80546001600160a01b03191690555f5f5160206128655f395f51905f528180a2565b565b61082560016107ab565b546001600160a01b0316156108195761083e60016107ab565b80546001600160a01b031916905560015f5160206128655f395f51905f525f80a2565b5f81815260086020526040902054801561094a575f198101818111610936576007545f19810191908211610936578181036108e8575b50505060075480156108d4575f19016108b1816007610796565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6109206108f961090a936007610796565b90549060031b1c9283926007610796565b819391549060031b91821b915f19901b19161790565b90555f52600860205260405f20555f8080610897565b634e487b7160e01b5f52601160045260245ffd5b50505f90565b805f52600660205260405f2054155f146109a557600554680100000000000000008110156105955761098e61090a8260018594016005556005610796565b9055600554905f52600660205260405f2055600190565b505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461128457806318cb2b181461123f578063200d2ed214610db5578063258ae58214610d7957806326eb0f4a14610cb357806342cde4e814610c90578063452a932014610c6857806346f0975a14610be65780634cdb99ea14610a8b578063562aa20114610a515780637beca40814610a225780638a0dac4a146109f4578063967fee29146109ce578063b2fe131e146106ec578063ba90435f146105ef578063bc5a5377146105b3578063bea2080114610583578063c4d252f514610500578063cd5ad4c514610495578063d33219b414610455578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b03811161013157366023820112156101315780600401356001600160401b0381116101315760248160051b8301013681116101315760243560ff811691828203610131576101af6101a136366114df565b602081519101203330611973565b6101b8846113b6565b936101c66040519586611395565b8452602084019460240190855b8183106104355750505082519360038310801561042c575b801561041f575b610408575f5b60035481101561025757600354811015610243575f516020611e9a5f395f51905f528101546001600160a01b03165f908152600460205260409020805460ff191690556001016101f8565b634e487b7160e01b5f52603260045260245ffd5b50845f805b8282106103a05750506001546001600160a01b03165f8181526004602052604090205490915060ff1661038e57508351906001600160401b03821161037a57600160401b821161037a57816003548160035580821061034c575b505060035f525f5b828110610322576001805460ff60a01b191660a086901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819088906103179083018b611308565b9060208301520390a1005b81516001600160a01b03165f516020611e9a5f395f51905f528201556020909101906001016102be565b035f5b81811061035e578391506102b6565b5f8482015f516020611e9a5f395f51905f52015560010161034f565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103b283896113cd565b51166001600160a01b0390911610156103f95760016001600160a01b036103d983896113cd565b511691825f52600460205260405f208260ff19825416179055019061025c565b63af39015160e01b5f5260045ffd5b848363b8f1f4df60e01b5f5260045260245260445ffd5b508460011c8311156101f2565b508483116101eb565b82356001600160a01b0381168103610131578152602092830192016101d3565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576104ae6112dc565b6104bb6101a136366114df565b600280546001600160a01b0319166001600160a01b039290921691821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f54163314158061056e575b61055b5761053481611af2565b507fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b0316331415610527565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576105e76020916105de6112f2565b60443591611522565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106e35761061f60016113e1565b906001600160a01b03610631826113e1565b541633036106d0576001600160401b0361064d610657926113e1565b5460a01c16611ab0565b546001600160a01b03811615159081610698575b5061068957156106805761067e33611648565b005b61067e336119df565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106bc574211158261066b565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b61061f5f6113e1565b34610131576040366003190112610131576107056112dc565b6024356001600160401b038111610131576107249036906004016112af565b5f549092906001600160a01b031633036109bb576001600160401b03831161037a57601f19601f8401169160405161075f6020850182611395565b8481526020810136868401116101315761078891868483375f6020888301015251902083611a80565b9361079285611c57565b156109a8576040600754116109995781356001600160e01b03198116949060048310610979575b506107c2611800565b93867f000000000000000000000000000000000000000000000000000000000000000015610971575060405163a3b1b31d60e01b81529460208660048160645afa80156109665788965f91610931575b50915b604051916108228361137a565b8783526001600160a01b0391821660208085018281526001600160e01b0319909b1660408087019182526001600160401b0394851660608801908152978516608088019081525f8d8152600990945292819020965187559b519051965196909b1c63ffffffff60a01b169a9093169990991760c09490941b6001600160c01b031916939093176001830155516002909101805467ffffffffffffffff1916919092161790556108cf611800565b9180604051946001600160401b0386951685526020850160409052816040860152606085013782016060015f90528101036060017f383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abf91a3604051908152602090f35b9650506020863d60201161095e575b8161094d60209383611395565b810103126101315787955189610812565b3d9150610940565b6040513d5f823e3d90fd5b944391610815565b6001600160e01b0319600484900360031b81901b909116169450866107b9565b63743fa1b960e01b5f5260045ffd5b846335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b346101315760403660031901126101315761067e6109ea6112dc565b6024359033611973565b346101315760203660031901126101315761067e610a106112dc565b610a1d6101a136366114df565b6119df565b346101315760203660031901126101315760043560028110156101315780610a4c61067e926117a0565b611912565b34610131576020366003190112610131576001600160a01b03610a726112dc565b165f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157610ab06112f2565b604435916064356001600160401b03811161013157610ad39036906004016112af565b90610add836117a0565b84421015610bd357610af584958495610afa95611522565b61140c565b610b02611800565b916001610b0e836113e1565b5460e01c0163ffffffff81116106bc5760405191610b2b8361135f565b60018060a01b0316938483526001600160401b03602084019116815263ffffffff6040840192168252610b5d846113e1565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bc1611800565b6001600160401b0360405191168152a3005b8463ec6e70f960e01b5f5260045260245ffd5b34610131575f3660031901126101315760405180602060035491828152019060035f525f516020611e9a5f395f51905f52905f5b818110610c4957610c4585610c3181870382611395565b604051918291602083526020830190611308565b0390f35b82546001600160a01b0316845260209093019260019283019201610c1a565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b3461013157604036600319011261013157610ccc6112dc565b60243580151590818103610131575f546001600160a01b031633036109bb576001546001600160a01b0393841693168314610d665715610d5757610d0f82611bec565b505b602060055411610d485760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6082611d29565b50610d11565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610dac61067e9136906004016112af565b9060043561140c565b34610131575f36600319011261013157604051610dd181611344565b5f81525f60208201525f604082015260608082015260606080820152604090815190610dfd8383611395565b5f5b83811061121a575060a00152805180816020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b818110611201575050610e5692500382611395565b805191610e62836113b6565b92610e6f82519485611395565b808452610e7e601f19916113b6565b015f5b8181106111ce5750505f5b8251811015610f145780610ea2600192856113cd565b515f526009602052825f206001600160401b036002855192610ec38461137a565b8054845285810154868060a01b038116602086015263ffffffff60e01b81891b168886015260c01c60608501520154166080820152610f0282876113cd565b52610f0d81866113cd565b5001610e8c565b83828051908082018281106001600160401b0382111761037a5781525f8052600a602052805f20815190610f478261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152825260015f52600a602052805f20815190610f868261135f565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c82820152602083015260018060a01b035f54169060018060a01b03600254169260018060a01b036001541694825180602060055491828152019060055f527f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db0905f5b8181106111b8575050508161101f910382611395565b83519461102b86611344565b855260208086019687528486019788526060808701928352608080880194855260a08801958652865183815297516001600160a01b03908116898501529851891688880152985190971696860196909652516101609685019690965285516101808501819052939586956101a08701959101905f5b818110611196575050505192601f198582030160a0860152602080855192838152019401905f5b818110611130575050505160c08401905f915b600283106110ea57505050500390f35b815180516001600160a01b031682526020818101516001600160401b0316838201529085015163ffffffff168286015287965060019093019291909101906060016110da565b8251805187526020818101516001600160a01b031681890152818701516001600160e01b031916888801526060808301516001600160401b03908116918a0191909152608092830151169188019190915288975060a090960195909201916001016110c7565b82516001600160a01b03168752889750602096870196909201916001016110a0565b8254845260209093019260019283019201611009565b60209083516111dc8161137a565b5f81525f838201525f858201525f60608201525f608082015282828801015201610e81565b8454835260019485019486945060209093019201610e41565b60209084516112288161135f565b5f81525f838201525f868201528185015201610dff565b34610131575f366003190112610131575f546001600160a01b03163314158061126f575b61055b5761067e6116c7565b506001546001600160a01b0316331415611263565b34610131575f366003190112610131576002546001600160a01b031633036106d05761067e33611648565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b600435906001600160a01b038216820361013157565b602435906001600160a01b038216820361013157565b90602080835192838152019201905f5b8181106113255750505090565b82516001600160a01b0316845260209384019390920191600101611318565b60c081019081106001600160401b0382111761037a57604052565b606081019081106001600160401b0382111761037a57604052565b60a081019081106001600160401b0382111761037a57604052565b90601f801991011681019081106001600160401b0382111761037a57604052565b6001600160401b03811161037a5760051b60200190565b80518210156102435760209160051b010190565b60028110156113f8575f52600a60205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114cc5760015460a01c60ff16604184048181106114b75750505f905f915b84831061143d575050505050565b604183018084116106bc5785106101315761146990611460604185870185611b58565b90939193611b8c565b6001600160a01b0382811691168111156103f957805f52600460205260ff60405f205416156114a5575091604181018091116106bc579161142f565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9190916001600160401b03811161037a57604051611507601f8301601f191660200182611395565b809382825282116101315781815f9384602080950137010152565b919061152d836113e1565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a845260028610156113f857604295604086015260018060a01b03166060850152608084015260a083015260a0825261159560c083611395565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a0815261162760c082611395565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b031680156116b8576001546001600160a01b0316811461038e575f80546001600160a01b031916821790556116826116c7565b61168a611861565b6116926118b9565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b6bffffffffffffffffffffffff60a01b600254166002556040519081826020600754928381520160075f527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c688925f5b81811061178757505061172b92500383611395565b5f5b8251811015611782578061174c611746600193866113cd565b51611af2565b5061175781856113cd565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161172d565b509050565b8454835260019485019487945060209093019201611716565b60028110156113f8578015806117eb575b6117d857600114806117c4575b6109bb57565b505f546001600160a01b03163314156117be565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b03163314156117b1565b63ffffffff7f00000000000000000000000000000000000000000000000000000000000000001642018042116106bc576001600160401b03811161184a576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036118725f6113e1565b5416156118b7576118825f6113e1565b80546001600160a01b03191690555f7f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb8180a2565b565b6118c360016113e1565b546001600160a01b0316156118b7576118dc60016113e1565b80546001600160a01b031916905560017f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b6001600160a01b03611923826113e1565b54161561197057611933816113e1565b80546001600160a01b031916905560028110156113f8577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b039283169493921684036119cc57611995929350611a80565b6119a66119a182611af2565b611ab0565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b031680156116b8575f546001600160a01b031681148015611a6a575b8015611a55575b61038e57600180546001600160a01b03191682179055611a27611861565b611a2f6118b9565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f20541515611a09565b50805f52600460205260ff60405f205416611a02565b604080516001600160a01b0390921660208301908152828201939093528152611aaa606082611395565b51902090565b804210611ae0576212750081018091116106bc57804211611ace5750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b90611afc82611dee565b15611b3057815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b8054821015610243575f5260205f2001905f90565b9060418303611b8257611b7b9250602081013591604082359201355f1a90611ca7565b9192909190565b50505f9160029190565b60048110156113f85780611b9e575050565b60018103611bb55763f645eedf60e01b5f5260045ffd5b60028103611bd0575063fce698f760e01b5f5260045260245ffd5b600314611bda5750565b6335e2f38360e21b5f5260045260245ffd5b805f52600660205260405f2054155f14611c5257600554600160401b81101561037a57611c3b611c258260018594016005556005611b43565b819391549060031b91821b915f19901b19161790565b9055600554905f52600660205260405f2055600190565b505f90565b805f52600860205260405f2054155f14611c5257600754600160401b81101561037a57611c90611c258260018594016007556007611b43565b9055600754905f52600860205260405f2055600190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611d1e579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610966575f516001600160a01b03811615611d1457905f905f90565b505f906001905f90565b5050505f9160039190565b5f818152600660205260409020548015611de8575f1981018181116106bc576005545f198101919082116106bc57818103611db0575b5050506005548015611d9c575f1901611d79816005611b43565b8154905f199060031b1b191690556005555f5260066020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611dd2611dc1611c25936005611b43565b90549060031b1c9283926005611b43565b90555f52600660205260405f20555f8080611d5f565b50505f90565b5f818152600860205260409020548015611de8575f1981018181116106bc576007545f198101919082116106bc57818103611e61575b5050506007548015611d9c575f1901611e3e816007611b43565b8154905f199060031b1b191690556007555f5260086020525f6040812055600190565b611e83611e72611c25936007611b43565b90549060031b1c9283926007611b43565b90555f52600860205260405f20555f8080611e2456fec2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb",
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
// the contract method with ID 0xd6fd7d2c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) PackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) []byte {
	enc, err := vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6fd7d2c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[]) plan, (address,uint256)[] forgedDebts, uint256 neededBacking) returns()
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
// Solidity: event DebtPaid(address indexed creditor, uint256 amount, uint56 payment, uint64 previousPaidAt)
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


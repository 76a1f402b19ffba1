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

// IMinterAnnouncement is an auto generated low-level Go binding around an user-defined struct.
type IMinterAnnouncement struct {
	Count uint64
	From  uint64
	Until uint64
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
	Bin: "0x61018080604052346104615761145e803803809161001d8285610465565b83398101906040818303126104615780516001600160401b03811161046157826100489183016104a3565b60208201519092906001600160401b0381116104615761006892016104a3565b906100736001610488565b906100816040519283610465565b60018252603160f81b6020830190815281519091906001600160401b03811161036657600354600181811c91168015610457575b602082101461034857601f81116103e9575b50806020601f8211600114610385575f9161037a575b508160011b915f199060031b1c1916176003555b83516001600160401b03811161036657600454600181811c9116801561035c575b602082101461034857601f81116102da575b50602094601f8211600114610277579481929394955f9261026c575b50508160011b915f199060031b1c1916176004555b61015e816104e9565b6101205261016b836104e9565b6101405260208151910120918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101d860c082610465565b5190206080523060c05233610160819052600880546001600160a01b0319169091179055604051610f099081610555823960805181610b3b015260a05181610bf8015260c05181610b05015260e05181610b8a01526101005181610bb00152610120518161059a015261014051816105c3015261016051818181610115015281816104140152818161073501526108a20152f35b015190505f80610140565b601f1982169560045f52805f20915f5b8881106102c2575083600195969798106102aa575b505050811b01600455610155565b01515f1960f88460031b161c191690555f808061029c565b91926020600181928685015181550194019201610287565b818111156101245760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208410610340575b81601f9101920160051c03905f5b828110610333575050610124565b5f82820155600101610325565b5f9150610317565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610112565b634e487b7160e01b5f52604160045260245ffd5b90508201515f6100dd565b60035f9081528181209250601f198416905b8181106103d1575090836001949392106103b9575b5050811b016003556100f1565b8401515f1960f88460031b161c191690555f806103ac565b91926020600181928689015181550194019201610397565b818111156100c75760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044f575b81601f9101920160051c03905f5b8281106104425750506100c7565b5f82820155600101610434565b5f9150610426565b90607f16906100b5565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036657604052565b6001600160401b03811161036657601f01601f191660200190565b81601f82011215610461578051906104ba82610488565b926104c86040519485610465565b8284526020838301011161046157815f9260208093018386015e8301015290565b601f815111610514576020815191015160208210610505571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde031461098a575080630754617214610962578063095ea7b31461092e57806318160ddd146109115780631e9a69501461087a57806323b872dd146107d4578063313ce567146107b95780633644e5151461079757806340c10f191461070e57806370a08231146106d35780637ecebe001461069757806384b0196e1461058557806395d89b411461047957806396c1e522146103dd578063a9059cbb146103a0578063d505accf14610250578063dd62ed3e146101ee578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b031916821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610145565b5f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435906001600160a01b03821682036101a9575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101a95760e03660031901126101a9576004356001600160a01b038116908181036101a9576024356001600160a01b038116929091908383036101a957604435936084359060643560ff831683036101a95780421161038e57916103519161035a93855f52600760205260405f20908154916001830190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9855288604085015260608401528a608084015260a083015260c082015260c0815261031f60e082610a66565b51902061032a610b02565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df1565b90929192610e74565b6001600160a01b0316818103610379576103776001868686610c1e565b005b6325c0072360e11b5f5260045260245260445ffd5b63313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576004356001600160a01b03811681036101a9576103d2906024359033610ad7565b602060405160018152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610464575b610181575f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b0316331415610444565b346101a9575f3660031901126101a9576040515f6004548060011c9060018116801561057b575b6020831081146105675782855290811561054357506001146104e5575b6104e1836104cd81850382610a66565b604051918291602083526020830190610a42565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b808210610529575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610511565b60ff191660208086019190915291151560051b840190910191506104cd90506104bd565b634e487b7160e01b5f52602260045260245ffd5b91607f16916104a0565b346101a9575f3660031901126101a9576105be7f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6105e77f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6040516105f5602082610a66565b5f8152610629929160208083019291610637905f368637604051968796600f60f81b885260e08589015260e0880190610a42565b908682036040880152610a42565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061066a575050500390f35b825184528594506020938401939092019160010161065c565b634e487b7160e01b5f52604160045260245ffd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610782575b6101815761077860209160243590610a87565b6040519015158152f35b506008546001600160a01b0316331415610765565b346101a9575f3660031901126101a95760206107b1610b02565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a9576004356001600160a01b0381168082036101a9576024356001600160a01b03811681036101a957604435915f52600160205260405f2060018060a01b0333165f5260205260405f2054925f198410610842575b6103d29350610ad7565b82841061085f5761085a5f846103d296033384610c1e565b610838565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a9576004356001600160a01b0381168082036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161415806108fc575b61018157156108e957610377905f60243591610cb3565b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108d2565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a95760016103d2916024359033610c1e565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a38575b6020831081146105675782855290811561054357506001146109da576104e1836104cd81850382610a66565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a1e575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610a06565b91607f16916109ae565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90601f801991011681019081106001600160401b0382111761068357604052565b6001600160a01b0381165f8181526009602052604090205491929160ff16610ad05715610abd57610ab8915f610cb3565b600190565b63ec442f0560e01b5f525f60045260245ffd5b5050505f90565b91906001600160a01b038316156108e9576001600160a01b03811615610abd57610b0092610cb3565b565b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610bf5575b15610b5d577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610bef60c082610a66565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610b34565b6001600160a01b031691908215610ca0576001600160a01b0316928315610c8d57825f52600160205260405f20845f526020528160405f2055610c6057505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b6001600160a01b03169081610d2f57600254838101809111610d1b575f516020610ee95f395f51905f52916020916002555b6001600160a01b03169384610d065780600254036002555b604051908152a3565b845f525f825260405f20818154019055610cfd565b634e487b7160e01b5f52601160045260245ffd5b815f525f60205260405f2054838110610d66575f516020610ee95f395f51905f529184602092855f525f84520360405f2055610ce5565b91905063391434e360e21b5f5260045260245260445260645ffd5b6001600160401b03811161068357601f01601f191660200190565b60ff811690601f8211610de257610db36020610d81565b91610dc16040519384610a66565b60208352610dcf6020610d81565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e5e575f516001600160a01b03811615610e5457905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ed45780610e86575050565b60018103610e9d5763f645eedf60e01b5f5260045ffd5b60028103610eb8575063fce698f760e01b5f5260045260245ffd5b600314610ec25750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef",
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
	Bin: "0x61016080604052346104b457602081611c49803803809161002082856104b8565b8339810103126104b457516001600160a01b038116908190036104b457610047600f6104db565b602081016e29ba30b73216b4b7102237b63630b960891b815261006a600f6104db565b906e29ba30b73216b4b7102237b63630b960891b602083015261008d60036104db565b92621554d160ea1b60208501526100a460016104db565b936020850193603160f81b855280519060018060401b0382116103af5760035490600182811c921680156104aa575b60208310146103915781601f849311610434575b50602090601f83116001146103ce575f926103c3575b50508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103af5760045490600182811c921680156103a5575b60208310146103915781601f84931161031b575b50602090601f83116001146102b5575f926102aa575b50508160011b915f199060031b1c1916176004555b61017d81610506565b6101205261018a84610506565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101f360c0826104b8565b5190206080523060c052801561029757600980546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a36116d79081610572823960805181611062015260a0518161111f015260c0518161102c015260e051816110b1015261010051816110d7015261012051816107bf015261014051816107e80152f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f8061015f565b60045f9081528281209350601f198516905b81811061030357509084600195949392106102eb575b505050811b01600455610174565b01515f1960f88460031b161c191690555f80806102dd565b929360206001819287860151815501950193016102c7565b828111156101495760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208510610389575b849392601f0160051c82900391015f5b828110610379575050610149565b5f8183015585945060010161036b565b5f915061035b565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610135565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100fd565b60035f9081528281209350601f198516905b81811061041c5750908460019594939210610404575b505050811b01600355610112565b01515f1960f88460031b161c191690555f80806103f6565b929360206001819287860151815501950193016103e0565b828111156100e75760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b602085106104a2575b849392601f0160051c82900391015f5b8281106104925750506100e7565b5f81830155859450600101610484565b5f9150610474565b91607f16916100d3565b5f80fd5b601f909101601f19168101906001600160401b038211908210176103af57604052565b906001600160401b0382116103af5760405191610502601f8201601f1916602001846104b8565b8252565b601f815111610531576020815191015160208210610522571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610ddf57508063095ea7b314610dab57806318160ddd14610d8e5780631a89526614610d2057806323b872dd14610c76578063313ce56714610c5b5780633644e51514610c395780633f4ba83a14610bcb57806340c10f1914610ade5780635a049a7014610a095780635c975abb146109e457806370a08231146109a1578063715018a6146109595780637ecebe001461091d5780638456cb59146108bc57806384b0196e146107aa57806388b7ab63146106c05780638da5cb5b1461069857806395d89b411461058c578063a9059cbb1461054f578063d505accf14610429578063dd62ed3e146103c7578063e3ee160e14610347578063e94a0102146102fa578063ef55bec614610245578063f2fde38b146101f5578063f9f92be41461018c5763fe575a871461014f575f80fd5b34610188576020366003190112610188576004356001600160a01b03811681036101885761017e602091610fb1565b6040519015158152f35b5f80fd5b34610188576020366003190112610188576004356001600160a01b03811690819003610188576101ba610fd2565b805f525f60205260405f20600160ff1b81541790557fffa4e6181777692565cf28528fc88fd1516ea86b56da075235fa575af6a4b8555f80a2005b34610188576020366003190112610188576004356001600160a01b03811680820361018857610222610fd2565b15610232576102309061116b565b005b631e4fbdf760e01b5f525f60045260245ffd5b34610188576102b16102a46102966102ba6102ac610264366004610ecf565b949996979c95839c898f93969d839c95968f8f60405196879560208701995f5160206116b75f395f51905f528b610f49565b03601f198101835282610f28565b519020611145565b611445565b909291926114c8565b6001600160a01b03908116908716036102eb57610230956102e6826001600160a01b0381163314610f89565b611245565b631df081fd60e21b5f5260045ffd5b34610188576040366003190112610188576004356001600160a01b03811690819003610188575f52600860205260405f206024355f52602052602060ff60405f2054166040519015158152f35b34610188576102b16102a46102966103ab6102ac610366366004610ecf565b949996979c95839c898f93969d839c95968f8f60405196879560208701997f7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a22678b610f49565b6001600160a01b03908116908716036102eb5761023095611245565b34610188576040366003190112610188576004356001600160a01b0381169081900361018857602435906001600160a01b0382168203610188575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101885760e0366003190112610188576004356001600160a01b03811690818103610188576024356001600160a01b03811692909190838303610188576044359360643560843560ff811681036101885781421161053c57916102b19161050a93855f52600760205260405f20918254926001840190556040519260208401947f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9865288604086015260608501528a608085015260a084015260c083015260c082526104f760e083610f28565b6102ac60c4359360a43593519020611145565b6001600160a01b03168181036105275761023060018686866113b0565b6325c0072360e11b5f5260045260245260445ffd5b5063313c898160e11b5f5260045260245ffd5b34610188576040366003190112610188576004356001600160a01b038116810361018857610581906024359033611301565b602060405160018152f35b34610188575f366003190112610188576040515f6004548060011c9060018116801561068e575b60208310811461067a5782855290811561065657506001146105f8575b6105f4836105e081850382610f28565b604051918291602083526020830190610e97565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b80821061063c575090915081016020016105e06105d0565b919260018160209254838588010152019101909291610624565b60ff191660208086019190915291151560051b840190910191506105e090506105d0565b634e487b7160e01b5f52602260045260245ffd5b91607f16916105b3565b34610188575f366003190112610188576009546040516001600160a01b039091168152602090f35b346101885760e0366003190112610188576004356001600160a01b0381168103610188576024356001600160a01b038116919082810361018857604435606435906084359260a4359460c4356001600160401b03811161018857366023820112156101885780600401356001600160401b038111610188573660248284010111610188578461079084602461079695610786896107788f8f8f6040519a8b95602087019a5f5160206116b75f395f51905f528c610f49565b03601f198101875286610f28565b0192519020611145565b846111a0565b156102eb576102e682610230983314610f89565b34610188575f366003190112610188576107e37f00000000000000000000000000000000000000000000000000000000000000006115be565b61080c7f00000000000000000000000000000000000000000000000000000000000000006115be565b60405161081a602082610f28565b5f815261084e92916020808301929161085c905f368637604051968796600f60f81b885260e08589015260e0880190610e97565b908682036040880152610e97565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061088f575050500390f35b8251845285945060209384019390920191600101610881565b634e487b7160e01b5f52604160045260245ffd5b34610188575f366003190112610188576108d4610fd2565b6108dc611585565b6009805460ff60a01b1916600160a01b1790556040513381527f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a25890602090a1005b34610188576020366003190112610188576004356001600160a01b03811690819003610188575f526007602052602060405f2054604051908152f35b34610188575f36600319011261018857610971610fd2565b600980546001600160a01b031981169091555f906001600160a01b03165f5160206116775f395f51905f528280a3005b34610188576020366003190112610188576004356001600160a01b03811690819003610188575f525f602052602060018060ff1b0360405f205416604051908152f35b34610188575f36600319011261018857602060ff60095460a01c166040519015158152f35b346101885760a0366003190112610188576004356001600160a01b038116808203610188576024359160443560ff81168103610188576102b1610a9f9160405160208101917f158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a1597429835286604083015287606083015260608252610a8c608083610f28565b6102ac6084359360643593519020611145565b6001600160a01b031682036102eb5782610ab891611528565b7f1cdd46ff242716cdaa72d159d339a485b3438398348d68f09d7c8c0a59353d815f80a3005b34610188576040366003190112610188576004356001600160a01b038116908181036101885760243590610b10610fd2565b8215610bb857610b1e611585565b610b275f610fb1565b610ba257610b3490610ff9565b60025490808201809211610b8e5760205f5160206116975f395f51905f52915f9360025584845283825260408420818154019055604051908152a3600254600160ff1b1115610b7f57005b6320dfe2fd60e01b5f5260045ffd5b634e487b7160e01b5f52601160045260245ffd5b63571f7b4960e01b5f9081526004819052602490fd5b63ec442f0560e01b5f525f60045260245ffd5b34610188575f36600319011261018857610be3610fd2565b60095460ff8160a01c1615610c2a5760ff60a01b19166009556040513381527f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa90602090a1005b638dfc202b60e01b5f5260045ffd5b34610188575f366003190112610188576020610c53611029565b604051908152f35b34610188575f36600319011261018857602060405160068152f35b34610188576060366003190112610188576004356001600160a01b038116808203610188576024356001600160a01b03811681036101885760443591610cbb33610ff9565b5f908152600160209081526040808320338452909152902054925f198410610ce8575b6105819350611301565b828410610d0557610d005f84610581960333846113b0565b610cde565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b34610188576020366003190112610188576004356001600160a01b0381169081900361018857610d4e610fd2565b5f81815260208190526040812080546001600160ff1b031690557f117e3210bb9aa7d9baff172026820255c6f6c30ba8999d1c2fd88e2848137c4e9080a2005b34610188575f366003190112610188576020600254604051908152f35b34610188576040366003190112610188576004356001600160a01b03811681036101885760016105819160243590336113b0565b34610188575f366003190112610188575f6003548060011c90600181168015610e8d575b60208310811461067a578285529081156106565750600114610e2f576105f4836105e081850382610f28565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610e73575090915081016020016105e06105d0565b919260018160209254838588010152019101909291610e5b565b91607f1691610e03565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b35906001600160a01b038216820361018857565b908161012091031261018857610ee481610ebb565b91610ef160208301610ebb565b9160408101359160608201359160808101359160a08201359160c081013560ff81168103610188579161010060e083013592013590565b90601f801991011681019081106001600160401b038211176108a857604052565b9081526001600160a01b039182166020820152911660408201526060810191909152608081019190915260a081019190915260c081019190915260e00190565b15610f915750565b63ec442f0560e01b5f9081526001600160a01b0391909116600452602490fd5b6001600160a01b03165f90815260208190526040902054600160ff1b111590565b6009546001600160a01b03163303610fe657565b63118cdaa760e01b5f523360045260245ffd5b61100281610fb1565b6110095750565b63571f7b4960e01b5f9081526001600160a01b0391909116600452602490fd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316148061111c575b15611084577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a0815261111660c082610f28565b51902090565b507f0000000000000000000000000000000000000000000000000000000000000000461461105b565b604290611150611029565b906040519161190160f01b8352600283015260228201522090565b600980546001600160a01b039283166001600160a01b0319821681179092559091165f5160206116775f395f51905f525f80a3565b929190833b6111f157906111b49291611613565b5060048110156111dd571591826111ca57505090565b6001600160a01b03918216911614919050565b634e487b7160e01b5f52602160045260245ffd5b6064835f946020969460405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161690565b9193959490926001602f1b8782161680155f146112ec5765ffffffffffff61126c42611647565b16901990818316811191826112e0575b5050156112c957506112c79495506112948183611528565b6001600160a01b0382167f98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a55f80a3611301565b565b8690634a931c1760e01b5f5260045260245260445ffd5b89161190505f8061127c565b65ffffffffffff6112fc43611647565b61126c565b90916001600160a01b03821691821561139d576001600160a01b038416938415610bb85761133461133992611334611585565b610ff9565b815f525f60205260405f205481811061138457815f5160206116975f395f51905f5292602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b6001600160a01b031691908215611432576001600160a01b031692831561141f57825f52600160205260405f20845f526020528160405f20556113f257505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b0384116114bd579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa156114b2575f516001600160a01b038116156114a857905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b60048110156111dd57806114da575050565b600181036114f15763f645eedf60e01b5f5260045ffd5b6002810361150c575063fce698f760e01b5f5260045260245ffd5b6003146115165750565b6335e2f38360e21b5f5260045260245ffd5b60018060a01b0316805f52600860205260405f20825f5260205260ff60405f205416611570575f52600860205260405f20905f5260205260405f20600160ff19825416179055565b638f7808c160e01b5f5260045260245260445ffd5b60ff60095460a01c1661159457565b63d93c066560e01b5f5260045ffd5b6001600160401b0381116108a857601f01601f191660200190565b60ff811690601f8211611604576115d560206115a3565b916115e36040519384610f28565b602083526115f160206115a3565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b906041830361163d576116369250602081013591604082359201355f1a90611445565b9192909190565b50505f9160029190565b65ffffffffffff811161165f5765ffffffffffff1690565b6306dfcc6560e41b5f52603060045260245260445ffdfe8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e0ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3efd099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de8",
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
	Bin: "0x60c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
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
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"announcements\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"from\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"until\",\"type\":\"uint64\"}],\"internalType\":\"structIMinter.Announcement[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"burn\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"burnMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"newest\",\"type\":\"tuple[]\"}],\"name\":\"offer\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"otherPause\",\"type\":\"bytes32\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resumedWith\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"refused\",\"type\":\"bool\"}],\"name\":\"RefusalSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"enumIMinter.SkipReason\",\"name\":\"reason\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"refund\",\"type\":\"uint64\"}],\"name\":\"Skipped\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FalseBasis\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OutOfTurn\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PartTooSmall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"expected\",\"type\":\"uint256\"}],\"name\":\"WrongChain\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "19cc30336a2eb0fd9112da997e65246692",
	Bin: "0x61024060405234610d785761af90803803809161001e82610240610ef7565b6102403960608112610d785761024051906001600160401b038211610d78578181036102c08112610d78576040519261005961018085610ef7565b610240810151845261006e6102608201610f1a565b60208501526100806102808201610f1a565b60408501526100926102a08201610f1a565b606085015261024083016102df82011215610d7857604051606092906100b88482610ef7565b6103208301908061024087018311610d78576102c08501905b838210610edf5750506080870152610240850161033f84011215610d78576040516100fc8582610ef7565b610380840191819061024088018411610d7857905b838210610ec757505060a0870152516003811015610d785760c086015261013b6103a08301610f41565b60e08601526103c08201518015158103610d7857610100860152606061019f19820112610d785760a090604051610173606082610ef7565b6101806103e08501610f52565b815261018f6104008501610f52565b60208201526101a16104208501610f41565b60408201526101208701526101ff190112610d7857604051916101c5606084610ef7565b6101d26104408301610f2e565b8352610240840161047f83011215610d78576101f16040519182610ef7565b8061024085016104c0840111610d78576104608301905b6104c084018210610eaf57505060208301526102276104c08201610f1a565b604083015261014084019182526104e0810151906001600160401b038211610d785761024001019160c08382610240010312610d78576040519261026c60c085610ef7565b61027581610f1a565b845261028360208201610f1a565b602085015260408101516001600160401b038111610d78576102ac908361024001908301610f66565b604085015260608101516001600160401b038111610d78576102d5908361024001908301610f66565b6060850152608081015160ff81168103610d785760808501526102fa9060a001610f41565b60a08401526101608401928352610260516001600160401b038111610d785761032c9082610240019061024001610fd5565b610280519091906001600160401b038111610d785761035391610240019061024001610fd5565b60608501516001600160a01b031680610e4457506040519161145e91828401906001600160401b03821185831017610cfe576103a16103af938695616b97873960408452604084019061102a565b91602081840391015261102a565b03905ff08015610cf3576001600160a01b0316915b60643b151560c05265ffffffffffff6080850151511665ffffffffffff6020608087015101511665ffffffffffff60406080880151015116806101205281610100528260e0528215928315610e39575b508215610e2e575b5050610e1f5760608401516001600160a01b031660a0819052801591908215610dae575051604051906125f6908183016001600160401b03811184821017610cfe57839261899a84396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06104c46104ae604087015185606088015260e087019061104e565b6060870151868203601f1901608088015261104e565b9460ff6080820151168286015201511691015203905ff08015610cf3576001600160a01b03165b60805215610da85760015b6004811015610cdf5761ff006002549160081b169061ff00191617600255825146148015610d93575b610d845760a0516001600160a01b031680610d1257506040516109a58082016001600160401b03811183821017610cfe578291617ff5833903905ff08015610cf3576001600160a01b03165b6101405261016082905282516101805260208301516001600160a01b038082166101a05260408501519081166101c05260c0850151909391906003811015610cdf576101e052600193848060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610ccb575b610ca557506040810180516001600160a01b031615610c96578151600280546020948501805180518188015160409283015161ffff909516601088901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b031916929092179092558351600380546001600160a01b0319166001600160a01b03929092169190911790555165ffffffffffff90921682525190925f90859085015b60038310610c765784516001600160a01b0316608087015287827fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f760a089a160a082015163ffffffff815116158015610c5c575b8015610c3f575b8015610c29575b610c1a575f81815b8460038210610be557505050600455604051905f83835b60038310610bc95786827fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606088a160a08201515f905f5b8360038210610b94575050506005555f5b600360ff821610610b5b57506101008201511515610220526101208201516020810160018060401b0381511690600a82048203918211610b475765ffffffffffff6101205116809210610b275750815160056001600160401b0391821690810482169003908111610b47576001600160401b031610610b27576040015163ffffffff1615610b185761012082015160018060401b03815116906014549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b03191617171760145560e082015163ffffffff8116908115610b0957600d805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610abb57604051615ac190816110d6823960805181818161150301528181611b210152818161316e0152818161390101528181613b1101528181613d800152613fb8015260a0518181816109fb0152818161259201526155b7015260c051818181610f8801528181611612015281816117f6015281816119ae015281816130250152818161322d0152818161359101528181613647015281816141ef015281816142bf01528181614683015281816149b30152615765015260e051818181613a7b015281816141640152615503015261010051818181613aa601528181614198015261552f015261012051818181610dd901528181610e1201528181613aca01528181613e3c0152818161548d01526154bf015261014051818181610350015281816114730152818161169d01528181611ca4015281816123b001526137cf0152610160518181816102d7015281816104d5015281816107ec01528181610afc0152818161243d0152818161376001528181613d180152818161564d015261596701526101805181818161031e0152613a3001526101a051818181610645015261561a01526101c05181818161060001526155e701526101e051818181611d950152611dc401526102005181615563015261022051818181611e01015281816143bc0152818161480401526148260152f35b82516020840151610adb918391309146916001600160a01b03169061108a565b6003821015610af55781831b600f0155810160ff166108c2565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b516309e74dbb60e01b5f9081526001600160401b03909116600452602490fd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b7a9183916001600160a01b031690304661108a565b6003821015610af55781831b60080155810160ff16610787565b909192610bc060209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610776565b6020809163ffffffff865116815201930191019091849061073e565b909192610c1160209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610727565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff6040830151161161071f565b5063ffffffff60408201511663ffffffff60208301511611610718565b5063ffffffff60208201511663ffffffff82511611610711565b83516001600160401b0316815260209384019391909201918691016106bd565b6396fbf84360e01b5f5260045ffd5b8265ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff610120511681116105f1565b634e487b7160e01b5f52602160045260245ffd5b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cf3575f91610d3e575b5061056b565b90506020813d602011610d7c575b81610d5960209383610ef7565b81010312610d7857516001600160a01b0381168103610d78575f610d38565b5f80fd5b3d9150610d4c565b63c4c321d160e01b5f5260045ffd5b5060208301516001600160a01b03161561051f565b5f6104f6565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cf3575f91610ddd575b506104eb565b90506020813d602011610e17575b81610df860209383610ef7565b81010312610d7857516001600160a01b0381168103610d78575f610dd7565b3d9150610deb565b63265d356160e01b5f5260045ffd5b111590505f8061041c565b82111592505f610414565b604051637e062a3560e11b8152925060209150829060049082905afa908115610cf3575f91610e75575b50916103c4565b90506020813d602011610ea7575b81610e9060209383610ef7565b81010312610d7857610ea190610f1a565b5f610e6e565b3d9150610e83565b60208091610ebc84610f52565b815201910190610208565b60208091610ed484610f41565b815201910190610111565b60208091610eec84610f2e565b8152019101906100d1565b601f909101601f19168101906001600160401b03821190821017610cfe57604052565b51906001600160a01b0382168203610d7857565b519065ffffffffffff82168203610d7857565b519063ffffffff82168203610d7857565b51906001600160401b0382168203610d7857565b9080601f83011215610d78578151916001600160401b038311610cfe578260051b9060405193610f996020840186610ef7565b8452602080850192820101928311610d7857602001905b828210610fbd5750505090565b60208091610fca84610f1a565b815201910190610fb0565b81601f82011215610d78578051906001600160401b038211610cfe5760405192611009601f8401601f191660200185610ef7565b82845260208383010111610d7857815f9260208093018386015e8301015290565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90602080835192838152019201905f5b81811061106b5750505090565b82516001600160a01b031684526020938401939092019160010161105e565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a081526110cf60c082610ef7565b5190209056fe60a060405260033611610010575f80fd5b5f5f3560e01c80626760e114612575578063022c8cab1461254d57806307ab54c1146124e95780630fefa5ea1461216c578063200d2ed2146119eb57806321b0344f14611757578063223b4b0f1461173c57806324b3d2a014611716578063313a737a1461167857806334cab0a61461155b5780633e7fa1e0146115325780635aa6e675146114ed5780635c975abb146114ca57806363caf4e6146114a25780636d8a3fd91461145d5780636e40a5ac1461140c5780637684e95a146113215780637885164c146112965780638456cb591461127d5780638507be9514610e515780638ba155d914610c4c578063900cf0cf14610c2557806393dea9a114610b98578063956555c714610b7457806396c1e52214610a91578063ad6f49a314610a53578063b1c9fe6e14610a2a578063b719d032146109e5578063b7f0ce5f14610926578063c2ebc01214610909578063c49bb3281461089e578063c74073a1146106d2578063ce11e6ab1461069c578063d113b95c14610674578063d598215b1461062f578063d6c0b2c4146105ea578063de242ff4146105bf578063df6acdf91461054b578063e01940f314610491578063e6f2991f14610341578063e951819614610306578063fc0c546a146102c15763fd9ee279146101f1575f80fd5b346102be5760603660031901126102be5761020a613d6b565b6004356001600160401b0381169081810361028c5750601454906001600160401b03821610908115610290575b8115610268575b5061025957610256610251366004612f8a565b613e17565b80f35b6377d6fff360e11b8152600490fd5b90506044359063ffffffff821680920361028c5760801c63ffffffff16115f61023e565b8280fd5b90506024356001600160401b038116908181036102bc57506001600160401b038260401c161090610237565b835b80fd5b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be57806003193601126102be5760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b5061034d3660046128c9565b907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166103828383613322565b90803b1561048957604051632002e18d60e01b8152336004820152608060248201528435929091906001600160a01b038416840361048d576001600160a01b039093166084830152602085013560a4830152604085013560c48301528592606086013536879003601e190181121561048957860191602083359301916001600160401b03841161048557833603831361048557858580949261043382948498608060e48601526101048501916139de565b9060608b01356044840152606483015203925af1801561047a57610465575b505061046061025692612a1a565b613cab565b8161046f9161291f565b61028c57825f610452565b6040513d84823e3d90fd5b8580fd5b8480fd5b5f80fd5b50346102be5760203660031901126102be576004356001600160a01b038116908190036105475760405163e01940f360e01b815260048101919091526020816024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa90811561047a576020929161051a575b506040519015158152f35b61053a9150823d8411610540575b610532818361291f565b8101906130fb565b5f61050f565b503d610528565b5080fd5b50346102be5760203660031901126102be576004356001600160401b03811161054757366023820112156105475780600401356001600160401b03811161028c57366024828401011161028c5760246105ac926105a6614b29565b0161373f565b805f516020615aa15f395f51905f525d80f35b50346102be57806003193601126102be576101206105db613687565b6105e86040518092612872565bf35b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be57806003193601126102be576003546102569047906001600160a01b0316614a26565b50346102be57806003193601126102be576106b76003612ab0565b506101806106c56007612f4c565b6105e86040518092612812565b50346102be5760203660031901126102be576004356001600160a01b0381169081900361054757610701613b07565b604051635b8ce81960e11b8152602081600481855afa908115610859578391610864575b506001600160a01b031630148015906107c4575b6107b257610748600280612900565b601a5481600160a01b600160e01b036107786001600160a01b03198416831760a01c6001600160401b031661313c565b60a01b169163ffffffff60e01b161717601a557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa90811561085957839161081f575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610739565b90506020813d602011610851575b8161083a6020938361291f565b8101031261028c5761084b90612b5a565b5f6107e9565b3d915061082d565b6040513d85823e3d90fd5b90506020813d602011610896575b8161087f6020938361291f565b8101031261028c5761089090612b5a565b5f610725565b3d9150610872565b50346102be5760603660031901126102be576004356001600160401b038111610547576108cf9036906004016126ce565b602435916001600160401b0383116102bc573660648401116102bc576044359163ffffffff8316830361048957610256936004019161340c565b50346102be57806003193601126102be5760209054604051908152f35b50346102be57806003193601126102be57604051606090610947828261291f565b825b8281106109bc578360405161095f60608261291f565b601d82825b6003821061099f576040518486825b600382106109815761012084f35b6020606082610993600194875161271f565b01930191019091610973565b6001602081926109ae86612b6e565b815201930191019091610964565b6020906109c7612a5d565b8184015201610949565b634e487b7160e01b5f52604160045260245ffd5b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be57806003193601126102be57602060ff60025460081c166105e860405180926126fe565b50346102be5760203660031901126102be576020633b9aca006001600160401b03610a87610a82600435614162565b6141ce565b1602604051908152f35b50346102be5760403660031901126102be57806004356001600160a01b03811690819003610b715760243590811515809203610b6f57610acf613d6b565b807ffa473e61110eaa547b55e2e9925734e12a5b708649faf1fda786caddd9fef9956020604051858152a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b15610b6d5760448492836040519586948593634b60f29160e11b8552600485015260248401525af1801561047a57610b5c5750f35b81610b669161291f565b6102be5780f35b505b505b50fd5b50346102be576020610b90610b8a3660046128c9565b90613322565b604051908152f35b50346102be5760203660031901126102be5760043563ffffffff81169081810361028c57610bc4613b07565b8115610c1657600d805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102be57806003193601126102be5760206001600160401b03600d5416604051908152f35b50346102be5760a03660031901126102be57610c66613b07565b604051610c7460608261291f565b60043565ffffffffffff8116810361028c578152366043121561054757604051610c9f60608261291f565b80366084116102bc576024905b60848210610e3957505060208201908152608435906001600160a01b03821682036102bc576040830191825265ffffffffffff83511680158015610e08575b610dc5575081516001600160a01b031615610db6579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600254926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600255600180841b03905116600180841b03196003541617600355610db260405180926127a2565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111610ceb565b60208091610e46846128a4565b815201910190610cac565b50346102be5760203660031901126102be576004356001600160401b038111610547578060040190610500600319823603011261028c57610e90613b07565b6101c48101610e9f6003612ab0565b50610eb2610ead600e612f4c565b614f68565b601b548103611274575b5060ff600254161561126557610ed183612ff5565b6001600160401b03600d5491818316918291160361125757610efd6001600160401b039195949561313c565b16806001600160401b031983161780600d556040519081600e9089905b600382106112345750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a082015280610f746101c08201368c6139de565b0390a267ffffffffffffffff60601b610fac7f0000000000000000000000000000000000000000000000000000000000000000614e54565b60601b16600163ffffffff60401b01600160a01b0319929092161717600d5561014483019160848401916024850190865b60ff811660038110156110c057610ff48185612daa565b359160038110156110ac578060011b92600f8401540361109e5761102061101b8389612d7a565b612ff5565b9161102b818a612daa565b35928b60018060801b0385168095036102be5760ff956001958b6020611063611097976001600160401b03600d5460601c1693612d7a565b0135916001600160401b036040519661107d60808961291f565b168652602086015260408501526060840152600e0161505c565b0116610fdd565b6203d6fb60ea1b8a5260048afd5b634e487b7160e01b8a52603260045260248afd5b88886101a481018786845b6110d584846150cf565b90508110156111635760406110f4826110ee87876150cf565b90615104565b013561110c611107836110ee88886150cf565b6133fe565b600381101561114f579082916001600160401b0361113b60206111356001976110ee8c8c6150cf565b01612ff5565b1689526017016020526040882055016110cb565b634e487b7160e01b88526032600452602488fd5b5084846111706003612ab0565b5061117e610ead600e612f4c565b601b5560405160208101906111a98161119b6102a486018561412f565b03601f19810183528261291f565b519020601c5403611216576040516111cd8161119b6103646020830195018561412f565b5190206111da6003612ab0565b506111e8610ead6007612f4c565b0361122557805b600381106111fb575080f35b60206112078285612d7a565b013515611216576001016111ef565b63091e7a8560e21b8252600482fd5b63091e7a8560e21b8152600490fd5b6002608082611248600194879e9d9e614fde565b01930191019091989798610f1a565b6203d6fb60ea1b8652600486fd5b633998b4d160e11b8452600484fd5b601c555f610ebc565b50346102be57806003193601126102be57610256613159565b50346102be5760803660031901126102be576004356001600160401b038111610547576112c79036906004016126ce565b6024356001600160401b0381116102bc573660648201116102bc5760443563ffffffff8116810361048957606435936001600160401b038511610485576113156102569536906004016126ce565b94909360040191613009565b50346102be5760603660031901126102be5760043560ff8116810361054757602435906001600160401b03821680920361028c57604435611361816129d1565b9161136f604051938461291f565b81835261137b826129d1565b602084019490601f1901368637601782019160031115865b8481106113de57878688604051928392602084019060208552518091526040840192915b8181106113c5575050500390f35b82518452859450602093840193909201916001016113b7565b8161114f57806113f060019285612c15565b89528460205260408920546114058289612a2e565b5201611393565b50346102be5760203660031901126102be576004356001600160401b038116809103610547576001600160401b0360015460801c161161144e57610256613159565b63d974b5eb60e01b8152600490fd5b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be5760603660031901126102be576114bc613b07565b610256610251366004612f8a565b50346102be57806003193601126102be57602060ff600254166040519015158152f35b50346102be57806003193601126102be576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102be57806003193601126102be5761154d6003612ab0565b506101806106c5600e612f4c565b50346102be5760403660031901126102be576004356001600160401b03811680910361054757611589613d6b565b60025460ff81161561166957600154916001600160401b03831690818103611654575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff1916600255600160801b600160c01b036116367f0000000000000000000000000000000000000000000000000000000000000000614e54565b60801b16906001600160401b0360801b191617600155602435815580f35b6371cf511d60e11b8552600452602452604483fd5b633998b4d160e11b8352600483fd5b5060803660031901126102be57806064358061169b575b50610256600433613cab565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610b6f576040516364eb8f6b60e11b815291839183918290849082906116f2903360048401612a42565b03925af1801561047a571561168f578161170b9161291f565b6102be57805f61168f565b50346102be5760c03660031901126102be573660c4116102be576020610b906004612dbb565b50346102be57806003193601126102be576020610b90612cc3565b50346102be5760603660031901126102be57366064116102be57611779613b07565b6001600160401b036006541663ffffffff6117a061179960016003612bd1565b6005612bf9565b90549060031b1c1663ffffffff6117c36117bc60016003612bd1565b6004612bf9565b90549060031b1c1690821515918261199a575b505061198857506117e960046005612c9e565b6001600160401b0361181a7f0000000000000000000000000000000000000000000000000000000000000000614e54565b166001600160401b031960065416176006556001600160401b036003116109d15760405161184960608261291f565b6004815b6064821061197057505063ffffffff815116158015611956575b8015611939575b8015611923575b6119145761188560036004612c35565b8181815b600381106118ea5750506004556040519082825b600382106118ce57847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff86511681520193019101909161189d565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b19161793019101611889565b63102722ab60e21b8252600482fd5b50620186a063ffffffff60408301511611611875565b5063ffffffff60408201511663ffffffff6020830151161161186e565b5063ffffffff60208201511663ffffffff82511611611867565b6020809161197d846128b8565b81520191019061184d565b63115fd03960e31b8252600452602490fd5b6001600160401b039192506119e1906119d27f0000000000000000000000000000000000000000000000000000000000000000614e54565b93818082119118021884612c15565b9116105f806117d6565b50346102be57806003193601126102be57604051611a0b6102808261291f565b8181528160208201528160408201528160608201528160808201528160a0820152611a34612a5d565b60c082015260e08101829052610100810182905261012081018290526060610140820152604051606090611a68828261291f565b8136823761016083015260405190611a8160608361291f565b604051611a8e828261291f565b81368237825260405190611aa2818361291f565b3682376020820152826040820152610180820152816101a0820152611ac5612a7d565b6101c0820152611ad56003612ab0565b6101e08201528161020082015281610220820152611af36003612ab0565b610240820152610260611b04612b0f565b910152600254601a54600d54604051630859bc9d60e31b815293927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031692600882901c60ff169291602087600481885afa968715612161578697612123575b506040516323784bad60e11b8152968688600481895afa8015612118578790612072575b610280985060405191611ba360608461291f565b65ffffffffffff611bb38a613a70565b16835265ffffffffffff611bc76001613a70565b16602084015265ffffffffffff611bde6002613a70565b166040840152611bec612a7d565b5060405193611bfc60608661291f565b6001600160401b0360025460401c1685526001600160401b0360025460801c16602086015260025460c01c604086015260018060a01b036003541660405195611c4660608861291f565b65ffffffffffff8360101c16875260208701526040860152611c686003612ab0565b50611c736007612f4c565b95611c7e6003612ab0565b50611c89600e612f4c565b98611c92613687565b9a611ca06040519e8f61291f565b8d527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208e0152600481101561205e5760408d01526001600160a01b03811660608d015260a090811c6001600160401b031660808d015260ff9182161515908c015290611d176001612b6e565b60c08c01526001600160401b03871660e08c01526001600160401b038760601c166101008c0152166101208a0152610140890152610160880152604051611d5f60608261291f565b611d696004612ba2565b8152611d756005612ba2565b60208201526001600160401b0360065416604082015261018088015260037f0000000000000000000000000000000000000000000000000000000000000000101561204a579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08901526101c08801526101e087015260401c166102008501527f00000000000000000000000000000000000000000000000000000000000000001515610220850152610240840152610260830152604051906020825260018060a01b03835116602083015260018060a01b036020840151166040830152611e6f604084015160608401906126fe565b60018060a01b0360608401511660808301526001600160401b0360808401511660a083015260a0830151151560c0830152611eb260c084015160e084019061271f565b6001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b81811061202b57505050610160840151816101c085015b6003821061200d575050506001600160401b036040610180860151611f5061022087018251612745565b611f636020820151610280880190612745565b0151166102e08401526101a0840151906003821015611ff957506102608394611ff592610300860152611fa06101c08201516103208701906127a2565b611fb46101e08201516103c0870190612812565b63ffffffff610200820151166105408601526102208101511515610560860152611fe8610240820151610580870190612812565b0151610700840190612872565b0390f35b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff865116815201930191019091611f26565b82516001600160a01b0316855260209485019490920191600101611f0f565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b503d80888a3e612082818a61291f565b8801976020818a0312612110578051906001600160401b038211612114570188601f82011215612110578051986120b88a6129d1565b916120c6604051938461291f565b8a835260208084019b60051b82010191821161210c57602001995b818b106120f45750506102809850611b8f565b602080916121018d612b5a565b8152019a01996120e1565b8980fd5b8780fd5b8880fd5b6040513d89823e3d90fd5b9096506020813d602011612159575b8161213f6020938361291f565b81010312610485575160ff8116810361048557955f611b6b565b3d9150612132565b6040513d88823e3d90fd5b50604036600319011261048d576004356001600160401b03811161048d573660238201121561048d578060040135906001600160401b03821161048d573660248360071b8301011161048d576040516121c76101008261291f565b5f815260208101905f825260408101925f84526060820160805260606080515260808201915f835260a08101915f83525f60c08301525f60e083015261220b614ce7565b86156124da576040515f815261186081016040526080515261222c876129e8565b975f5b88811015612395578060071b830190602482019161224c83613a2a565b608461225a60648301612a1a565b93359101359089518110801561238b575b8015612382575b6122b3575b612295825f8387612289600199614d1b565b33600260805151614d4b565b5f1989510190885101885288526122ac828d612a2e565b520161222f565b6122bc81615453565b6122c587614d99565b6122ce81614162565b93600385101561236e576007600186901b0154604095906001600160401b031683612295938f8f90948f958e8a976001600160401b0360019e815f9a160660400316905260ff8316905265ffffffffffff60025460101c169065ffffffffffff6123428e61233b866154e6565b0194613a70565b16905281808211911802189052975050505050612277565b634e487b7160e01b5f52601260045260245ffd5b634e487b7160e01b5f52603260045260245ffd5b50885115612272565b508a51811161226b565b84828b6123ae60e0886123a781614d99565b0151614e05565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561048d576040518092631c438dc560e11b82526064820133600484015260243560248401526060604484015281518091526020608484019201905f5b8181106124c15750505091815f81819503925af180156124b6576124a3575b50905181907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610b6f576040516301e9a69560e41b81529183918391829084908290612492903360048401612a42565b03925af1801561047a57610b5c5750f35b6124af91505f9061291f565b5f82612436565b6040513d5f823e3d90fd5b8251845286945060209384019390920191600101612417565b63ade576c560e01b5f5260045ffd5b3461048d57604036600319011261048d576004356001600160401b03811161048d576125199036906004016126ce565b90602435906001600160401b03821161048d5736606483011161048d5761254b9263ffffffff3616926004019161340c565b005b3461048d575f36600319011261048d57610320612568612954565b6105e860405180926126a7565b3461048d5761034036600319011261048d57366103241161048d577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03163303612694576125cc60016002612900565b6125db610324355f6014614c49565b610e10420460045f5b601981108061268a575b1561254b576019811015612677578060051b820161260c8285613a1d565b5f526016602052803560405f2055601982101561266457906001600160401b0361264861263e8461265f955035614af8565b82601554166133bb565b166001600160401b031960155416176015556139fe565b6125e4565b603283634e487b7160e01b5f525260245ffd5b603282634e487b7160e01b5f525260245ffd5b50828111156125ee565b63ff0418ed60e01b5f523360045260245ffd5b905f905b601982106126b857505050565b60208060019285518152019301910190916126ab565b9181601f8401121561048d578235916001600160401b03831161048d576020808501948460051b01011161048d57565b90600482101561270b5752565b634e487b7160e01b5f52602160045260245ffd5b6001600160401b0360408092828151168552826020820151166020860152015116910152565b905f905b6003821061275657505050565b60208060019263ffffffff865116815201930191019091612749565b905f905b6003821061278357505050565b6020806001926001600160401b03865116815201930191019091612776565b60809065ffffffffffff81511683526127c360208201516020850190612772565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b6003821061282357505050565b602060808261283560019487516127d5565b01930191019091612816565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c060406128a293612886848251612841565b61289860208201516060860190612772565b0151910190612772565b565b35906001600160401b038216820361048d57565b359063ffffffff8216820361048d57565b919082810360a0811261048d5760801361048d578260808101356001600160401b03811161048d57608091018092031261048d5790565b90600481101561270b5761ff0082549160081b169061ff001916179055565b90601f801991011681019081106001600160401b038211176109d157604052565b6001600160401b0381116109d15760051b90565b6040516103209190612966838261291f565b829036903760405191612979818461291f565b368337610e104204915f5b60198110806129c7575b156129c257806129a16129bd9286613a1d565b5f52601660205260405f20546129b78285613a0c565b526139fe565b612984565b509150565b508381111561298e565b6001600160401b0381116109d15760051b60200190565b906129f2826129d1565b6129ff604051918261291f565b8281528092612a10601f19916129d1565b0190602036910137565b356001600160a01b038116810361048d5790565b805182101561236e5760209160051b010190565b6001600160a01b039091168152602081019190915260400190565b60405190612a6c60608361291f565b5f6040838281528260208201520152565b60405190612a8c60608361291f565b5f8252604051606083612a9f828461291f565b5f9260409236823760208201520152565b90612aba82612940565b612ac7604051918261291f565b612ad18193612940565b905f5b828110612ae057505050565b602090604051612af160808261291f565b5f81525f838201525f60408201525f60608201528184015201612ad4565b60405190612b1e60608361291f565b81612b27612a5d565b8152604051606090612b39828261291f565b81368237602083015260405191612b50828461291f565b6040913684370152565b51906001600160a01b038216820361048d57565b90604051612b7d60608261291f565b60406001600160401b0382945481811684528181841c16602085015260801c16910152565b9063ffffffff60405192548181168452818160201c16602085015260401c1660408301526128a260608361291f565b9060ff8091169116039060ff8211612be557565b634e487b7160e01b5f52601160045260245ffd5b919091600383101561236e57601c908360031c019260021b1690565b91908201809211612be557565b81810292918115918404141715612be557565b600160401b82116109d15760038210612c4c575050565b601c6007830160031c8092019260021b1680612c83575b50600103905f5b828110612c7657505050565b5f82820155600101612c6a565b5f198301908154905f199060200360031b1c1690555f612c63565b90808214612cbf57612cb1600383612c35565b546001600160601b03169055565b5050565b612d776001600160401b03600d5416601a54612cdf6003612ab0565b50612cf2612ced6007612f4c565b613baf565b612cfc6003612ab0565b50612d0a612ced600e612f4c565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c08152612d7260e08261291f565b613bf1565b90565b90600381101561236e5760061b0190565b602080916001600160401b03612da0826128a4565b1684520135910152565b90600381101561236e5760051b0190565b604051916060612dcb818561291f565b3684375f5b60ff81166003811015612e495760ff9181612e41612df060019488612d7a565b604051612e2860208201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af84526040830190612d8b565b60608152612e3760808261291f565b5190209188612daa565b520116612dd0565b505090506001600160401b03600d54166040516020810190815f905b60038210612eca575050612d7793945060608152612e8460808261291f565b519020604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59860208401526040830152606082015260608152612d7260808261291f565b6020806001928951815201970191019095612e65565b805467ffffffffffffffff60801b191660809290921b600160801b600160c01b0316919091179055565b90604051612f1960808261291f565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b9060405191612f5c60608461291f565b5f835b60038210612f6c57505050565b60026020600192612f7c86612f0a565b815201930191019091612f5f565b919082606091031261048d57604051612fa460608261291f565b6040612fce818395612fb5816128a4565b8552612fc3602082016128a4565b6020860152016128b8565b910152565b919081101561236e5760051b8101359060de198136030182121561048d570190565b356001600160401b038116810361048d5790565b6001600160401b03600d5460a01c166001600160401b036130497f0000000000000000000000000000000000000000000000000000000000000000614e54565b16036130ec575050505061305d8282613fb0565b5f915f915b818310613082575050501561307357565b634bf6f02560e11b5f5260045ffd5b919390925f5b60ff811660038110156130de576130af61101b6130c5926130aa8a8a8a612fd3565b612d7a565b6001600160401b03600d5460a01c169083614080565b6130d5575b60010160ff16613088565b600191506130ca565b505092909360010191613062565b90919293506128a2945061340c565b9081602091031261048d5751801515810361048d5790565b8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055565b6001600160401b03166001600160401b038114612be55760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa9081156124b6575f91613303575b5015908161328d575b5061327a57600160025460ff811615613228575b60ff1916176002556001546001600160401b036131e981831661313c565b1680916001600160401b031916176001556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b6132517f0000000000000000000000000000000000000000000000000000000000000000614e54565b8254600160401b600160801b03191660409190911b600160401b600160801b03161782556131cb565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa9081156124b6575f916132c9575b506001600160a01b03163314155f6131b7565b90506020813d6020116132fb575b816132e46020938361291f565b8101031261048d576132f590612b5a565b5f6132b6565b3d91506132d7565b61331c915060203d60201161054057610532818361291f565b5f6131ae565b6040612d7792606061333382612a1a565b9361333f848201612a1a565b8451957f013ee70539082e7657bee5b534abd6697afb04930c618c77ed0384442f95d7d7602088015260018060a01b03168587015260208201358387015260018060a01b03166080860152803560a0860152013560c0840152602081013560e084015201356101008201526101008152612d726101208261291f565b906001600160401b03809116911601906001600160401b038211612be557565b90600381101561236e5760051b81013590603e198136030182121561048d570190565b3560ff8116810361048d5790565b939092936134186141ea565b6134206142b2565b93604051936060613431818761291f565b3686375f5b6003811015613463576001906001600160401b0381831b600e01541661345c8289612daa565b5201613436565b509193909294613471615140565b613479614b29565b613485878486886143b5565b5f5f516020615aa15f395f51905f525d619c40480291488304619c401448151715612be557670de0b6b3a76400006134c963ffffffff600d5460401c168095612c22565b11613635575b811561362b5790965f9663ffffffff9091169190875b600381101561360a576001600160401b038160011b600e0154166135098285612daa565b5181036135fe575b88888861352888613522878a612daa565b51612c15565b841480159061358b575b61357f57846130aa6001600160401b03946135609460ff6135596111078661101b986133db565b1691612fd3565b1611613570576001905b016134e5565b632f10655f60e11b5f5260045ffd5b5050505060019061356a565b506135b57f0000000000000000000000000000000000000000000000000000000000000000614e54565b6001600160401b038060205416911610898910908115916135d7575b50613532565b9050806135e5575b5f6135d1565b50670de0b6b3a76400006201d4c08948020210156135df565b986001821b1798613511565b50979695505050505050161561361c57565b63de9d11ab60e01b5f5260045ffd5b5050505050509050565b6001600160401b03613670600461366b7f0000000000000000000000000000000000000000000000000000000000000000614e54565b6133bb565b166001600160401b031960205416176020556134cf565b61368f612b0f565b9060405161369e60608261291f565b63ffffffff6014546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff8116600381101561373957816137106001600160401b0361372e60019461371661370960ff986014614a94565b9590614af8565b94614af8565b88519084613725848d51612daa565b91169052612daa565b9116905201166136da565b50505050565b601a549160ff5f9360e01c16156138d4575b5050601a546001600160a01b037f000000000000000000000000000000000000000000000000000000000000000081169116813b1561028c578291602483926040519485938492637e51dad560e11b845260048401525af1801561047a579082916138bf575b5050601a805460ff60e01b19811690915581612cbf577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690813b1561048d5760405163dbbb415560e01b81526001600160a01b039091166004820152905f908290602490829084905af180156124b6576138ac575b506138406014614b5e565b601a549091506001600160a01b0316613857612954565b90803b156102bc57610344849283613884936040519687958694626760e160e01b865260048601906126a7565b6103248401525af1801561047a5761389a575050565b6138a582809261291f565b6102be5750565b6138b891505f9061291f565b5f5f613835565b816138c99161291f565b6102be57805f6137b7565b6138dc613d6b565b6138e4615140565b60ff60025460081c16600481101561270b57600281036139c357507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690613932612cc3565b91803b1561048d5761395d935f93604051958694859384936312c572c160e11b855260048501613f99565b03915afa80156124b6576139b0575b5061397960036002612900565b601a546001600160a01b03167fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628280a25f80613751565b6139bc91505f9061291f565b5f5f61396c565b6396fe8cdd60e01b5f52600481101561270b5760045260245ffd5b908060209392818452848401375f828201840152601f01601f1916010190565b5f198114612be55760010190565b90601981101561236e5760051b0190565b91908203918211612be557565b602001357f000000000000000000000000000000000000000000000000000000000000000090818103613a5b575050565b6324497bc360e01b5f5260045260245260445ffd5b60ff1680613a9d57507f000000000000000000000000000000000000000000000000000000000000000090565b600103613ac8577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b0381116109d157601f01601f191660200190565b613b0f614e25565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316613b4236613aec565b613b4f604051918261291f565b3681526020810190365f83375f6020368301015251902090803b1561048d5760405163967fee2960e01b8152915f918391829084908290613b94903360048401612a42565b03925af180156124b657613ba55750565b5f6128a29161291f565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152613beb60808261291f565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a08152613c8660c08261291f565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b613d15606092613cba81613a2a565b5f613cc760408301612a1a565b918035958691613cd5614ce7565b613cde83615453565b613ce785614d1b565b613d0a633b9aca006001600160401b03613d03610a8287614162565b1602614e05565b01359285600261580e565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b1561048d57613b94925f92836040518096819582946301e9a69560e41b845260048401612a42565b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156124b6575f91613ddd575b506001600160a01b03163303613dca57565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613e0f575b81613df86020938361291f565b8101031261048d57613e0990612b5a565b5f613db8565b3d9150613deb565b60208101613e336001600160401b03825116600a810490613a1d565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016809110613f4a5782516001600160401b0316600581613e87916001600160401b038094160490614ed1565b1610613f4a57604082019163ffffffff83511615613f3b577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da92606092613ed05f806014614c49565b825160148054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b16178155613f2b905f908190614c49565b613f386040518092612841565ba1565b638d441a4760e01b5f5260045ffd5b6001600160401b038251166309e74dbb60e01b5f5260045260245ffd5b903590601e198136030182121561048d57018035906001600160401b03821161048d5760200191813603831361048d57565b604090612d779492815281602082015201916139de565b8115614071577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691905f5b828110613ff15750505050565b614004613fff828585612fd3565b612dbb565b9061401d614013828686612fd3565b60c0810190613f67565b9290863b1561048d575f9161404660405195869384936312c572c160e11b855260048501613f99565b0381885afa9182156124b657600192614061575b5001613fe4565b5f61406b9161291f565b5f61405a565b6326190c7560e11b5f5260045ffd5b9190600383101561236e5782601d01926140a36001600160401b03841682614ef1565b90811561411857506001600160401b03808554165b166001600160401b0383161115614110576001600160401b03604081946140e793156140fc575b011684612ee0565b166001600160401b0319825416179055600190565b61410b83600483011688613113565b6140df565b505050505f90565b6001600160401b03809160011b600e0154166140b8565b919060c08301925f905b6003821061414657505050565b6040808261415660019487612d8b565b01930191019091614139565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16811161419657505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16106141c957600190565b600290565b6001600160401b0390613fc060025460401c9160061b161c1690565b6142137f0000000000000000000000000000000000000000000000000000000000000000614e54565b6001600160401b03600481600d5460a01c1601166001600160401b03821690811115612cbf5760015b600360ff82161061424c57505050565b600381101561236e5760018160ff92601d016001600160401b03600481835460401c16011685106142ac576142818583614ef1565b61428f575b505b011661423c565b6142a6906001600160401b03601488011690613113565b5f614286565b50614288565b6001600160401b036142e37f0000000000000000000000000000000000000000000000000000000000000000614e54565b16905f9081805b60ff8116600381101561439057600382101561236e576001600160401b0360088360011b600e015460c01c0116861015614384575b6143298683614ef1565b15801561436b575b6143605761433e82615114565b614351575b50600160ff915b01166142ea565b60019081901b90921791614343565b50600160ff9161434a565b506001600160401b0382601d015460401c168610614331565b936001851b179361431f565b505090925080156143af578181166143ab575f198101181790565b5090565b50505f90565b93909291937f00000000000000000000000000000000000000000000000000000000000000006149ae575b6143ea8482613fb0565b6040519060606143fa818461291f565b5f5b81811061497e5750505f5b60ff8116600381101561446a5760ff91614463898861445b85614452614448828f816130aa8e614442938f60019f611107613559918f6133db565b966133db565b6020810190613f67565b9290918b612daa565b519386615152565b0116614407565b5050939094505f935f935b600360ff861610156147e65761449160ff869594951688612daa565b51966003861015945f5b60208a0151808210156147c357816144b291613a1d565b9661236e57600188901b600e01546001600160401b03906144d790603f166040614ed1565b1696878082109118028a519760408c01516144f483831885612c15565b5f198101908111612be55761450891612a2e565b5198603484028101996145208c60011b600e01612f0a565b848418603486861802046034148585141715612be5578c929b614547603487871802613aec565b9c6145556040519e8f61291f565b858718603402808f528e9061456990613aec565b602082019190601f1901368337519160348a0201905e81519c8d916001600160401b0360018060801b03602086015116931692955f9f66ffffffffffffff8160081c165f528160170160205260405f20545b6001600160401b0382168b8b1801861061470557505084516001600160401b0316929150508f9161463961465b9561465360ff6001600160401b037f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc958180604016911604600160a01b5c5f600160a01b5d604051968780976127d5565b608086015260c060a08601521696169460c0830190615688565b0390a3614af8565b916001600160801b0381116146ee57916146e2916001600160401b036146e9979695946146a77f0000000000000000000000000000000000000000000000000000000000000000614e54565b9082604051956146b860808861291f565b1685526001600160801b0316602085015216604083015260608201525f600e60018f901b0161505c565b1890612c15565b61449b565b6306dfcc6560e41b5f52608060045260245260445ffd5b90919297946001019460ff8616156147a9575b6001808360ff89161c16146147485760349060298a015160d01c019861473f8188876158f7565b019291906145bb565b97614752866158de565b86516034919060406001600160401b03918216049061477089614af8565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff891692a361473f565b90508460081c5f528260170160205260405f205490614718565b5060ff9399506147d99196506001929798612c15565b9601169395929192614475565b91959093509391938215614910575063ffffffff3691161061490a577f0000000000000000000000000000000000000000000000000000000000000000907f00000000000000000000000000000000000000000000000000000000000000006148f5575b5061485457509050565b5f5b60ff811660038110156148ee5761486c82615114565b156148e3575f5b858110614889575050600160ff915b0116614856565b61489b61101b836130aa848a89612fd3565b600384101561236e576001600160401b03808560011b600e0154169116908181106148ca575050600101614873565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91614882565b5050509050565b9050637fffffff600d5460411c16115f61484a565b50509050565b5f5b60ff8116600381101561496f57606061492b8285612daa565b51015161493e575060010160ff16614912565b90600381101561236e576001600160401b039060011b600e015416906330283d7560e11b5f5260045260245260445ffd5b63f2ce93c560e01b5f5260045ffd5b60209060405161498f60808261291f565b5f81525f83820152606060408201525f606082015281860152016143fc565b600d547f00000000000000000000000000000000000000000000000000000000000000006001600160401b036149e382614e54565b166001600160401b038360a01c161461307357600160a01b600160e01b0390614a0b90614e54565b60a01b16906001600160401b0360a01b191617600d556143e0565b814710614a7d575f808093819382614a3d81613aec565b614a4a604051918261291f565b526001600160a01b03165af115614a5d57565b3d15614a6e576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b9190614a9f83614b5e565b909354936001600160401b038086169560401c169460ff819416614ad1575b5082039084039181111502928111150290565b614af0919350614ae590600a810490613a1d565b94600a810490613a1d565b93915f614abe565b6001600160401b038111614b12576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b5f516020615aa15f395f51905f525c614b4f5760015f516020615aa15f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b6001810154906001600160401b038260801c1692614b7c8442613a1d565b63ffffffff614b9a8454926001600160401b038460401c1690612c22565b9160801c1690811561235a57046001600160401b038460401c16908103908111150290610e108042049504936019614bd28688613a1d565b1015614c3e579394600293909301936001600160401b03165b85841180614c33575b15614c2b57601819840190848211612be557614c1b915f528560205260405f205490613a1d565b928015612be5575f190192614beb565b945091509150565b506019841015614bf4565b5092509250505f9190565b614cc982614cba614cb4614c9860029697614c75614c70614c6989614b5e565b9790612c15565b614af8565b946001600160401b036001890196166001600160401b0319875416178655612c15565b6001600160401b03865460401c16908180821091180218614af8565b82613113565b614cc342614af8565b90612ee0565b610e1042045f5201602052614ce360405f20918254612c15565b9055565b60025460ff8116614d0c5760081c60ff16600481101561270b57600181036139c35750565b63a792dfa360e01b5f5260045ffd5b614d2481615552565b614d2b5750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b95946054949293918751880194600160581b600160f81b039060581b169060f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b60608101605481515104918215614e00575f9260ff82511690835191614dd160a085019182519460c0870195865190039133906156ac565b505192633b9aca0060e08201926001600160401b03614df560ff86519551166141ce565b160202019052525152565b505050565b803403614e0f5750565b6323b18f5f60e01b5f523460045260245260445ffd5b60ff60025460081c16600481101561270b57600181141580614e49575b6139c35750565b506002811415614e42565b15614ec45760405163a3b1b31d60e01b815260208160048160645afa80156124b6575f90614e8b575b6001600160401b0391501690565b506020813d602011614ebc575b81614ea56020938361291f565b8101031261048d576001600160401b039051614e7d565b3d9150614e98565b6001600160401b03431690565b906001600160401b03809116911603906001600160401b038211612be557565b600381101561236e578060011b600e0190601d0154906001600160401b038260801c168310801590614f4b575b614f44576001600160401b0360109260401c16905460c01c908180821191180218011190565b5050505f90565b506001600160401b038154166001600160401b0383161115614f1e565b6001600160401b038151511690606081510151906020810190604060606001600160401b03845151169351015191019060606001600160401b03835151169251015192604051946020860196875260408601526060850152608084015260a083015260c082015260c08152613beb60e08261291f565b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b91906150bc578051825467ffffffffffffffff19166001600160401b0391909116178255602081015160019160609161509e906001600160801b031685615010565b6150b56001600160401b0360408301511685615039565b0151910155565b634e487b7160e01b5f525f60045260245ffd5b903590601e198136030182121561048d57018035906001600160401b03821161048d5760200191606082023603831361048d57565b919081101561236e576060020190565b61513165ffffffffffff615129836014614a94565b929093613a70565b16918180821091180218101590565b60ff60025416614d0c576128a2614e25565b9493600386101561236e578560011b9182600e01549461517c816001600160401b0388169661583e565b9591959290921561543a57508115801561541f575b615414576001600160401b036151af876151aa86612ff5565b614ed1565b16948286118060608b01526154085760346151cc87600f95613a1d565b02018089529101546151dd856129e8565b9160405160348702820192602085019260208301915b8582106153eb575050505050508060408801525f19840190848211612be55760209161521e91612a2e565b51910135036153d5579063ffffffff61524592959394951690818082109118021883612c15565b9181519181615255876014614a94565b9590809487986152648b6154e6565b9a65ffffffffffff61527582613a70565b169b66ffffffffffffff826017019360081c165f5282602052600160405f2054945b019b868d116153b8578d60298c015160d01c9060018d5160f81c14908115916153ad575b81156153a3575b506153765760ff8e16801561535c575b60018781921c161461534f57602f8c015160d81c42116153485780915b808211801561533f575b6153125791603491600193039b039b5b019a999c615297565b96989b50505050505050615337939850602097949150612fce965b0391036014614c49565b5f1901613a1d565b508b83116152f9565b5f916152ef565b5098996034600191615309565b60088f901c5f9081526020879052604090205496506152d2565b6001600160401b03848f61538b60ff91614af8565b916379dd2e9b60e11b5f52166004521660245260445ffd5b905081118f6152c2565b8483111591506152bb565b9496995050505050615337939850602097949150612fce9661532d565b60ff8663ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e60206034605485209283875201940193906151f3565b50505050505050505050565b505050505050505050565b50856001600160401b0361543285612ff5565b161115615191565b60ff8a6306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60025460101c169081811080156154b5575b615474575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016811161546c565b60ff16806154f357505f90565b6001036155265765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f00000000000000000000000000000000000000000000000000000000000000001661558c57505f90565b801590811561567e575b811561564b575b8115615618575b81156155e5575b81156155b5575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506155ab565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506155a4565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168114915061559d565b3081149150615596565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90939293600382101561236e578160011b9081600701908154966001600160401b038816976001600160401b0360401692831561235a576008966157b5946001600160401b038c1604917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b036040519361572f858c614fde565b60a0608086015260018060a01b03169516931691806157528d60a0830190615688565b0390a461579a6001600160401b036157897f0000000000000000000000000000000000000000000000000000000000000000614e54565b9a8160548b51041601169985615039565b6001600160801b0391821660409190911c8216011682615010565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b8284106157f4575050505055565b909192948252603485825e605480832095019291906157e6565b929394612d779585615830939485604051975f895260c0890160405288614d4b565b61583983614162565b6156ac565b90918215801590816158c4575b506158ba5760405192820183805b82851061587657603f8101601f1916604052603491900304921490565b93603491506001600160f81b03198135101561589d5780828092873701935b018490615859565b601b90826033198701875e601a6001820160158801370193615895565b5f92508291508190565b905061236e576001600160f81b031982358116145f61584b565b60406001915f1990081b600160a01b5c17600160a01b5d565b9091602f81015160d81c42116159c557601581015160601c61591881615552565b159081615936575b501561592b57505050565b6128a2925f926159cd565b60298301516040516340c10f1960e01b81529250602091839182916159629160d01c9060048401612a42565b03815f7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165af19081156124b6575f916159a6575b505f615920565b6159bf915060203d60201161054057610532818361291f565b5f61599f565b6128a2926001925b9264ffffffffff8211615a8857615a26615a2064ffffffffff841694601581015160601c906029600182015160601c91015160d01c916158305f89856040519583875260c0870160405285600388614d4b565b926158de565b60408051848152935f19016001600160401b03160490600281101561270b576001600160401b03606092817fe0534ef6fb8b7537fcd6271c76a9914a73c9f4f104af40ad1e8bfdc874ec60299560ff94602089015216604087015216941692a3565b506306dfcc6560e41b5f52602860045260245260445ffdfe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f0061018080604052346104615761145e803803809161001d8285610465565b83398101906040818303126104615780516001600160401b03811161046157826100489183016104a3565b60208201519092906001600160401b0381116104615761006892016104a3565b906100736001610488565b906100816040519283610465565b60018252603160f81b6020830190815281519091906001600160401b03811161036657600354600181811c91168015610457575b602082101461034857601f81116103e9575b50806020601f8211600114610385575f9161037a575b508160011b915f199060031b1c1916176003555b83516001600160401b03811161036657600454600181811c9116801561035c575b602082101461034857601f81116102da575b50602094601f8211600114610277579481929394955f9261026c575b50508160011b915f199060031b1c1916176004555b61015e816104e9565b6101205261016b836104e9565b6101405260208151910120918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101d860c082610465565b5190206080523060c05233610160819052600880546001600160a01b0319169091179055604051610f099081610555823960805181610b3b015260a05181610bf8015260c05181610b05015260e05181610b8a01526101005181610bb00152610120518161059a015261014051816105c3015261016051818181610115015281816104140152818161073501526108a20152f35b015190505f80610140565b601f1982169560045f52805f20915f5b8881106102c2575083600195969798106102aa575b505050811b01600455610155565b01515f1960f88460031b161c191690555f808061029c565b91926020600181928685015181550194019201610287565b818111156101245760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208410610340575b81601f9101920160051c03905f5b828110610333575050610124565b5f82820155600101610325565b5f9150610317565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610112565b634e487b7160e01b5f52604160045260245ffd5b90508201515f6100dd565b60035f9081528181209250601f198416905b8181106103d1575090836001949392106103b9575b5050811b016003556100f1565b8401515f1960f88460031b161c191690555f806103ac565b91926020600181928689015181550194019201610397565b818111156100c75760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044f575b81601f9101920160051c03905f5b8281106104425750506100c7565b5f82820155600101610434565b5f9150610426565b90607f16906100b5565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036657604052565b6001600160401b03811161036657601f01601f191660200190565b81601f82011215610461578051906104ba82610488565b926104c86040519485610465565b8284526020838301011161046157815f9260208093018386015e8301015290565b601f815111610514576020815191015160208210610505571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde031461098a575080630754617214610962578063095ea7b31461092e57806318160ddd146109115780631e9a69501461087a57806323b872dd146107d4578063313ce567146107b95780633644e5151461079757806340c10f191461070e57806370a08231146106d35780637ecebe001461069757806384b0196e1461058557806395d89b411461047957806396c1e522146103dd578063a9059cbb146103a0578063d505accf14610250578063dd62ed3e146101ee578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b031916821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610145565b5f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435906001600160a01b03821682036101a9575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101a95760e03660031901126101a9576004356001600160a01b038116908181036101a9576024356001600160a01b038116929091908383036101a957604435936084359060643560ff831683036101a95780421161038e57916103519161035a93855f52600760205260405f20908154916001830190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9855288604085015260608401528a608084015260a083015260c082015260c0815261031f60e082610a66565b51902061032a610b02565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df1565b90929192610e74565b6001600160a01b0316818103610379576103776001868686610c1e565b005b6325c0072360e11b5f5260045260245260445ffd5b63313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576004356001600160a01b03811681036101a9576103d2906024359033610ad7565b602060405160018152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610464575b610181575f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b0316331415610444565b346101a9575f3660031901126101a9576040515f6004548060011c9060018116801561057b575b6020831081146105675782855290811561054357506001146104e5575b6104e1836104cd81850382610a66565b604051918291602083526020830190610a42565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b808210610529575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610511565b60ff191660208086019190915291151560051b840190910191506104cd90506104bd565b634e487b7160e01b5f52602260045260245ffd5b91607f16916104a0565b346101a9575f3660031901126101a9576105be7f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6105e77f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6040516105f5602082610a66565b5f8152610629929160208083019291610637905f368637604051968796600f60f81b885260e08589015260e0880190610a42565b908682036040880152610a42565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061066a575050500390f35b825184528594506020938401939092019160010161065c565b634e487b7160e01b5f52604160045260245ffd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610782575b6101815761077860209160243590610a87565b6040519015158152f35b506008546001600160a01b0316331415610765565b346101a9575f3660031901126101a95760206107b1610b02565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a9576004356001600160a01b0381168082036101a9576024356001600160a01b03811681036101a957604435915f52600160205260405f2060018060a01b0333165f5260205260405f2054925f198410610842575b6103d29350610ad7565b82841061085f5761085a5f846103d296033384610c1e565b610838565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a9576004356001600160a01b0381168082036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161415806108fc575b61018157156108e957610377905f60243591610cb3565b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108d2565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a95760016103d2916024359033610c1e565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a38575b6020831081146105675782855290811561054357506001146109da576104e1836104cd81850382610a66565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a1e575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610a06565b91607f16916109ae565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90601f801991011681019081106001600160401b0382111761068357604052565b6001600160a01b0381165f8181526009602052604090205491929160ff16610ad05715610abd57610ab8915f610cb3565b600190565b63ec442f0560e01b5f525f60045260245ffd5b5050505f90565b91906001600160a01b038316156108e9576001600160a01b03811615610abd57610b0092610cb3565b565b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610bf5575b15610b5d577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610bef60c082610a66565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610b34565b6001600160a01b031691908215610ca0576001600160a01b0316928315610c8d57825f52600160205260405f20845f526020528160405f2055610c6057505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b6001600160a01b03169081610d2f57600254838101809111610d1b575f516020610ee95f395f51905f52916020916002555b6001600160a01b03169384610d065780600254036002555b604051908152a3565b845f525f825260405f20818154019055610cfd565b634e487b7160e01b5f52601160045260245ffd5b815f525f60205260405f2054838110610d66575f516020610ee95f395f51905f529184602092855f525f84520360405f2055610ce5565b91905063391434e360e21b5f5260045260245260445260645ffd5b6001600160401b03811161068357601f01601f191660200190565b60ff811690601f8211610de257610db36020610d81565b91610dc16040519384610a66565b60208352610dcf6020610d81565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e5e575f516001600160a01b03811615610e5457905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ed45780610e86575050565b60018103610e9d5763f645eedf60e01b5f5260045ffd5b60028103610eb8575063fce698f760e01b5f5260045260245ffd5b600314610ec25750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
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

// PackAnnouncements is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb7f0ce5f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) PackAnnouncements() []byte {
	enc, err := minter.abi.Pack("announcements")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAnnouncements is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb7f0ce5f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) TryPackAnnouncements() ([]byte, error) {
	return minter.abi.Pack("announcements")
}

// UnpackAnnouncements is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb7f0ce5f.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) UnpackAnnouncements(data []byte) ([3]IMinterAnnouncement, error) {
	out, err := minter.abi.Unpack("announcements", data)
	if err != nil {
		return *new([3]IMinterAnnouncement), err
	}
	out0 := *abi.ConvertType(out[0], new([3]IMinterAnnouncement)).(*[3]IMinterAnnouncement)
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

// PackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (minter *Minter) PackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) []byte {
	enc, err := minter.abi.Pack("deliverPart", attestations, runs, limit)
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
func (minter *Minter) TryPackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) ([]byte, error) {
	return minter.abi.Pack("deliverPart", attestations, runs, limit)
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

// PackOffer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7885164c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function offer(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit, ((uint64,bytes32)[3],bytes)[] newest) returns()
func (minter *Minter) PackOffer(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32, newest []IInboxAttestation) []byte {
	enc, err := minter.abi.Pack("offer", attestations, runs, limit, newest)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOffer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7885164c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function offer(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit, ((uint64,bytes32)[3],bytes)[] newest) returns()
func (minter *Minter) TryPackOffer(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32, newest []IInboxAttestation) ([]byte, error) {
	return minter.abi.Pack("offer", attestations, runs, limit, newest)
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
// the contract method with ID 0x34cab0a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId, bytes32 otherPause) returns()
func (minter *Minter) PackResume(pauseId uint64, otherPause [32]byte) []byte {
	enc, err := minter.abi.Pack("resume", pauseId, otherPause)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x34cab0a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId, bytes32 otherPause) returns()
func (minter *Minter) TryPackResume(pauseId uint64, otherPause [32]byte) ([]byte, error) {
	return minter.abi.Pack("resume", pauseId, otherPause)
}

// PackResumedWith is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ebc012.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resumedWith() view returns(bytes32)
func (minter *Minter) PackResumedWith() []byte {
	enc, err := minter.abi.Pack("resumedWith")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResumedWith is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ebc012.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resumedWith() view returns(bytes32)
func (minter *Minter) TryPackResumedWith() ([]byte, error) {
	return minter.abi.Pack("resumedWith")
}

// UnpackResumedWith is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc2ebc012.
//
// Solidity: function resumedWith() view returns(bytes32)
func (minter *Minter) UnpackResumedWith(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("resumedWith", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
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
	if bytes.Equal(raw[:4], minter.abi.Errors["FalseBasis"].ID.Bytes()[:4]) {
		return minter.UnpackFalseBasisError(raw[4:])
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
	if bytes.Equal(raw[:4], minter.abi.Errors["OutOfTurn"].ID.Bytes()[:4]) {
		return minter.UnpackOutOfTurnError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["PartTooSmall"].ID.Bytes()[:4]) {
		return minter.UnpackPartTooSmallError(raw[4:])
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

// MinterFalseBasis represents a FalseBasis error raised by the Minter contract.
type MinterFalseBasis struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FalseBasis()
func MinterFalseBasisErrorID() common.Hash {
	return common.HexToHash("0x2479ea14512296832a9049203d48e912a23f596a2060a168043f411a2797687d")
}

// UnpackFalseBasisError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FalseBasis()
func (minter *Minter) UnpackFalseBasisError(raw []byte) (*MinterFalseBasis, error) {
	out := new(MinterFalseBasis)
	if err := minter.abi.UnpackIntoInterface(out, "FalseBasis", raw); err != nil {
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

// MinterOutOfTurn represents a OutOfTurn error raised by the Minter contract.
type MinterOutOfTurn struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutOfTurn()
func MinterOutOfTurnErrorID() common.Hash {
	return common.HexToHash("0xde9d11ab9e95863fa33f731d38c6ff5a88ac348946b68aab4e65ff59cb6eb1ce")
}

// UnpackOutOfTurnError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutOfTurn()
func (minter *Minter) UnpackOutOfTurnError(raw []byte) (*MinterOutOfTurn, error) {
	out := new(MinterOutOfTurn)
	if err := minter.abi.UnpackIntoInterface(out, "OutOfTurn", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterPartTooSmall represents a PartTooSmall error raised by the Minter contract.
type MinterPartTooSmall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PartTooSmall()
func MinterPartTooSmallErrorID() common.Hash {
	return common.HexToHash("0x5e20cabed139567ab8ca746402e72b98ad3693d4557b17857daa03ecd43f2cb5")
}

// UnpackPartTooSmallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PartTooSmall()
func (minter *Minter) UnpackPartTooSmallError(raw []byte) (*MinterPartTooSmall, error) {
	out := new(MinterPartTooSmall)
	if err := minter.abi.UnpackIntoInterface(out, "PartTooSmall", raw); err != nil {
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
	Bin: "0x60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f916003919056",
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
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"address\",\"name\":\"dollar\",\"type\":\"address\"},{\"internalType\":\"uint32\",\"name\":\"payoutGas\",\"type\":\"uint32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"backing\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"debtOf\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"amount\",\"type\":\"uint128\"},{\"internalType\":\"uint56\",\"name\":\"payments\",\"type\":\"uint56\"},{\"internalType\":\"uint64\",\"name\":\"paidAt\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"debtPayments\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"depositDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes\",\"name\":\"tokenSignature\",\"type\":\"bytes\"}],\"name\":\"depositFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"depositMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"owed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"payDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutRules\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"internalType\":\"int256\",\"name\":\"amount\",\"type\":\"int256\"}],\"internalType\":\"structIVault.Debt[]\",\"name\":\"forgedDebts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint256\",\"name\":\"neededBacking\",\"type\":\"uint256\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"otherPause\",\"type\":\"bytes32\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resumedWith\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"setPayoutRules\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalOwed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"remaining\",\"type\":\"uint128\"},{\"indexed\":true,\"internalType\":\"uint56\",\"name\":\"payment\",\"type\":\"uint56\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousPaidAt\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"uint256\",\"name\":\"serial\",\"type\":\"uint256\"}],\"name\":\"DebtPaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"int256\",\"name\":\"amount\",\"type\":\"int256\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"remaining\",\"type\":\"uint128\"}],\"name\":\"DebtVoided\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Parked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"PayoutRulesSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"CapsSpent\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FalseBasis\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"LifetimeTooShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"NothingOwed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"PayoutGasTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"TooLittleBacking\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooLittleGas\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultCannotPay\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"received\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"asked\",\"type\":\"uint256\"}],\"name\":\"WrongAmountReceived\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "152a83ec69a144b8093a173ad8d9e57938",
	Bin: "0x6102608060405234610d4757619e99803803809161001d8285610e49565b83398101606082820312610d475781516001600160401b038111610d4757820190818103926102c08412610d475760405161005a61018082610e49565b8351815261006a60208501610e6c565b6020820190815261007d60408601610e6c565b956040830196875261009160608701610e6c565b906060840191825285609f88011215610d47576040519660606100b4818a610e49565b60e082019089898311610d475760808401905b838210610e3157505060808701998a528860ff84011215610d4757604051916100f08284610e49565b826101408501918b8311610d4757905b828210610e1957505060a08801928352519860038a1015610d475760c08801998a5261012f6101608501610e93565b9560e08901968752610180850151948515158603610d47576101008a01958652606061019f19880112610d475760a06040519761016d60608a610e49565b61017a6101a08401610ea4565b89526101896101c08401610ea4565b60208a015261019b6101e08401610e93565b60408a01526101208c019889526101ff190112610d4757604051936101c1606086610e49565b6101ce6102008301610e80565b85528361023f83011215610d47576101e96040519182610e49565b80610280830191858311610d47576102208401905b838210610e01575050602086015261021590610e6c565b60408501526101408a019384526102a0810151906001600160401b038211610d47570160c081840312610d47576040519261025160c085610e49565b61025a82610e6c565b845261026860208301610e6c565b602085015260408201516001600160401b038111610d47578161028c918401610eb8565b60408501526060820151906001600160401b038211610d47576102b0918301610eb8565b6060840152608081015160ff81168103610d475760808401526102d59060a001610e93565b60a083015261016089019182526102fa60406102f360208d01610e6c565b9b01610e93565b9b60643b151560c05265ffffffffffff815151169065ffffffffffff604081602084510151169251015116806101205281610100528260e0528215928315610df6575b508215610deb575b5050610ddc57516001600160a01b031660a0819052801591908215610d6b575051604051906125f6908183016001600160401b03811184821017610ccd5783926178a384396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06103e96103d3604087015185606088015260e0870190610f27565b6060870151868203601f19016080880152610f27565b9460ff6080820151168286015201511691015203905ff08015610cc2576001600160a01b03165b60805215610d655760015b6004811015610a7e5761ff006002549160081b169061ff00191617600255865146148015610d53575b610a925760a0516001600160a01b031680610ce157506040516109a58082016001600160401b03811183821017610ccd578291616efe833903905ff08015610cc2576001600160a01b03165b6101405261016088905286516101805285516001600160a01b038082166101a0529b519b8c166101c0528951906003821015610a7e5789916101e05260019c8d8060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610cae575b610c8857506040810180516001600160a01b031615610c79578151600280546020948501805180518188015160409283015161ffff909516601088901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b031916929092179092558351600380546001600160a01b0319166001600160a01b03929092169190911790555165ffffffffffff90921682525190925f908e9085015b60038310610c5957505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a1805163ffffffff815116158015610c3f575b8015610c22575b8015610c0c575b610bfd575f81815b8d60038210610bc857505050600455604051905f8c835b60038310610bac575050505060607fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a1515f905f5b8b60038210610b77575050506005555f5b600360ff821610610b3e57505115156102205280516020810160018060401b0381511690600a82048203918211610b2a5765ffffffffffff6101205116809210610b0a5750815160056001600160401b0391821690810482169003908111610b2a576001600160401b031610610b0a576040015163ffffffff1615610afb575160018060401b03815116906014549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b0319161717176014555163ffffffff8116908115610aec57600d805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610aa1575050503b15610a9257516003811015610a7e57610a715763ffffffff5f5b166102405261c35063ffffffff6040519261080e604085610e49565b168083526020830193845210610a5c577fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a305148049163ffffffff604092511690601d548264ff000000008351151560201b169164ffffffffff19161717601d5582519182525115156020820152a1604051615f4f9081610faf8239608051818181611d6b015281816123a1015281816134ff01528181613b0001528181613d6301528181613f1201526147ac015260a05181818161066401528181610eae01528181612a920152818161376d0152818161386401528181614f720152615a98015260c051818181610ac1015281816113a701528181611f380152818161207c01528181612231015281816135be01528181614a8701528181614e4f0152615c46015260e051818181613ccd0152818161436e01526159e4015261010051818181613cf8015281816143a20152615a10015261012051818181611185015281816111be01528181613d1c015281816141460152818161596e01526159a0015261014051818181610b95015281816119d301528181611c0b01528181611dfb0152818161254701526139d3015261016051818181610305015281816107ca01528181610cc90152818161409b0152818161456501528181614efb015281816155970152615b2e015261018051816103c001526101a0518181816105210152615afb01526101c0518181816104dc0152615ac801526101e0518161246701526102005181615a440152610220518181816126890152818161478001528181614bfb0152614c1d015261024051816142910152f35b637fed35a360e11b5f5261c35060045260245ffd5b63ffffffff611c206107f2565b634e487b7160e01b5f52602160045260245ffd5b63c4c321d160e01b5f5260045ffd5b82518251610abe918391309146916001600160a01b031690610f63565b6003821015610ad85781881b600f0155860160ff166107c9565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b516309e74dbb60e01b5f9081526001600160401b03909116600452602490fd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b5d9183916001600160a01b0316903046610f63565b6003821015610ad857818b1b60080155890160ff166106a0565b909192610ba360209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161068f565b6020809163ffffffff8651168152019301910190918d90610659565b909192610bf460209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610642565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff6040830151161161063a565b5063ffffffff60408201511663ffffffff60208301511611610633565b5063ffffffff60208201511663ffffffff8251161161062c565b83516001600160401b0316815260209384019391909201918f91016105d8565b6396fbf84360e01b5f5260045ffd5b8b65ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff6101205116811161050c565b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cc2575f91610d0d575b50610490565b90506020813d602011610d4b575b81610d2860209383610e49565b81010312610d4757516001600160a01b0381168103610d47575f610d07565b5f80fd5b3d9150610d1b565b5085516001600160a01b031615610444565b5f61041b565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cc2575f91610d9a575b50610410565b90506020813d602011610dd4575b81610db560209383610e49565b81010312610d4757516001600160a01b0381168103610d47575f610d94565b3d9150610da8565b63265d356160e01b5f5260045ffd5b111590505f80610345565b82111592505f61033d565b60208091610e0e84610ea4565b8152019101906101fe565b60208091610e2684610e93565b815201910190610100565b60208091610e3e84610e80565b8152019101906100c7565b601f909101601f19168101906001600160401b03821190821017610ccd57604052565b51906001600160a01b0382168203610d4757565b519065ffffffffffff82168203610d4757565b519063ffffffff82168203610d4757565b51906001600160401b0382168203610d4757565b9080601f83011215610d47578151916001600160401b038311610ccd578260051b9060405193610eeb6020840186610e49565b8452602080850192820101928311610d4757602001905b828210610f0f5750505090565b60208091610f1c84610e6c565b815201910190610f02565b90602080835192838152019201905f5b818110610f445750505090565b82516001600160a01b0316845260209384019390920191600101610f37565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610fa860c082610e49565b5190209056fe60e060405260033611610010575f80fd5b5f5f3560e01c80626760e114612a75578063022c8cab14612a4d57806307ab54c1146129c0578063200d2ed21461226e57806321b0344f14611fdf578063223b4b0f14611fc557806324b3d2a014611fa057806334cab0a614611e815780633db078aa14611dc35780633e7fa1e014611d9a5780635aa6e67514611d555780635c975abb14611d3257806363caf4e614611d0a57806364e2ddf814611c3a5780636d8a3fd914611bf55780636e40a5ac14611ba45780637684e95a14611aa55780637b429236146117915780637d27e91d1461122a5780638456cb59146112115780638ba155d914610ff8578063900cf0cf14610fd157806393dea9a114610f44578063ad6f49a314610f06578063b1c9fe6e14610edd578063b719d03214610e98578063bd12436514610b22578063bf7b69ee14610991578063c05c1bf714610931578063c2ebc01214610914578063c49bb3281461087c578063c74073a1146106b0578063c9503fe21461060e578063ce11e6ab146105d8578063d113b95c146105b0578063d283e75f14610550578063d598215b1461050b578063d6c0b2c4146104c6578063de242ff41461049b578063df18e04714610456578063df6acdf914610401578063e7fa9f7d146103e3578063e9518196146103a8578063f1ff614014610352578063f9a184ca14610334578063fc0c546a146102ef5763fd9ee2791461021d575f80fd5b346102ec5760603660031901126102ec57610236613efd565b6004356001600160401b038116908181036102ea5750601454906001600160401b038216109081156102be575b8115610294575b506102855761028261027d3660046133f1565b614121565b80f35b6377d6fff360e11b8152600490fd5b905060443563ffffffff8116918282036102ba5763ffffffff915060801c16115f61026a565b8380fd5b90506024356001600160401b038116908181036102ba57506001600160401b038260401c161090610263565b825b80fd5b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec57806003193601126102ec576020602154604051908152f35b50346102ec57366003190160a081126103a4576080136102ec57608435906001600160401b0382116102ec57608060031983360301126102ec57602061039c836004016004613bdd565b604051908152f35b5080fd5b50346102ec57806003193601126102ec5760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50346102ec57806003193601126102ec576020601e54604051908152f35b50346102ec5760203660031901126102ec576004356001600160401b0381116103a457610435610443913690600401612dbf565b9061043e613fa9565b61394a565b805f516020615f2f5f395f51905f525d80f35b50346102ec5760203660031901126102ec57600435906001600160a01b03821682036102ec5760206104878361371f565b50506040516001600160801b039091168152f35b50346102ec57806003193601126102ec576101206104b7613892565b6104c46040518092612d68565bf35b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec5760203660031901126102ec57600435906001600160a01b03821682036102ec57606066ffffffffffffff6001600160401b036105918561371f565b9193906040519460018060801b03168552166020840152166040820152f35b50346102ec57806003193601126102ec576003546102829047906001600160a01b0316614fad565b50346102ec57806003193601126102ec576105f36003612f42565b5061018061060160076133b3565b6104c46040518092612d08565b50346102ec57806003193601126102ec5761062830614ed1565b601e54600254829060081c60ff16600481101561069c576020945015610658575b50810360405191811115028152f35b905061068e91506106887f0000000000000000000000000000000000000000000000000000000000000000614ed1565b9061309e565b610696614f5d565b5f610649565b634e487b7160e01b85526021600452602485fd5b50346102ec5760203660031901126102ec576004356001600160a01b038116908190036103a4576106df613d59565b604051635b8ce81960e11b8152602081600481855afa908115610837578391610842575b506001600160a01b031630148015906107a2575b61079057610726600280612e1e565b601a5481600160a01b600160e01b036107566001600160a01b03198416831760a01c6001600160401b03166134cd565b60a01b169163ffffffff60e01b161717601a557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa9081156108375783916107fd575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0390811691161415610717565b90506020813d60201161082f575b8161081860209383612e3d565b810103126102ea5761082990613003565b5f6107c7565b3d915061080b565b6040513d85823e3d90fd5b90506020813d602011610874575b8161085d60209383612e3d565b810103126102ea5761086e90613003565b5f610703565b3d9150610850565b50346102ec5760603660031901126102ec576004356001600160401b0381116103a4576108ad903690600401612bfe565b602435916001600160401b0383116102ba573660648401116102ba576044359163ffffffff83168303610910576108f7936108e66143f4565b6108ee613fa9565b6004019161477a565b805f516020615f2f5f395f51905f525d6102828161432a565b8480fd5b50346102ec57806003193601126102ec5760209054604051908152f35b50346102ec57806003193601126102ec576020604051610952604082612e3d565b828152015261098d604051610968604082612e3d565b60ff601d5463ffffffff8116835260201c161515602082015260405191829182612e00565b0390f35b50346102ec5760203660031901126102ec576004356001600160a01b03811691908281036103a4576109c16143f4565b6109c9613fa9565b6109d281614438565b90815460801c8015610b0e576109f16109ea8261436c565b60146144d5565b908180821091180218908180821091180290818114610aff57610a2c91610a19911883614539565b8092610a27828060146145f4565b6146ad565b81549066ffffffffffffff8260081c169466ffffffffffffff8614610aeb577f316dd4d2a99584441c1f5eb7e10aeab4637786f3922444802fbc22b0edf81993606066ffffffffffffff6001610443989901610a8881896136ef565b6001600160401b03885460401c16610aa1602154613711565b978860215560405197885260801c602088015260408701521693a4610ae57f0000000000000000000000000000000000000000000000000000000000000000615183565b906134a4565b634e487b7160e01b85526011600452602485fd5b631eb313fb60e31b8552600485fd5b633a8d87ed60e11b84526004859052602484fd5b50366003190160c081126103a4576080136102ec576084356001600160401b0381116103a457806004019080360360806003198201126102ba5760a4356001600160401b03811161091057610b7b903690600401612dbf565b929091610b86613fa9565b85610b92866004613bdd565b927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156102ea57604051632002e18d60e01b815233600482015260806024820152916001600160a01b03610bf08a612dec565b1660848401526024810135948560a4850152604482013560c4850152606482013590602219018112156109105701602460048201359101916001600160401b03821161091057813603831361091057838581610c5b82968296608060e48501526101048401916136cf565b60643560448301528a606483015203925af18015610dca57610e7f575b5050610c8d6004610c8887613480565b613fde565b83610cab5750505050610ca261044391613480565b60243590614068565b9091929493610cb990613480565b9160243592610cc730614ed1565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169790959060418103610dfb5780602011610dd55781359392919088610df6575b80604011610df2576020820135949392919089610ded575b60401015610dd95789899a999798993b15610dd55787958995604088946101249782519b8c9a8b996377aadf6360e11b8b5260018060a01b031660048b01523060248b015260448a01528760648a0152608489015260a4880152013560f81c60c486015260e48501526101048401525af18015610dca57610db5575b5050610db091615200565b610443565b81610dbf91612e3d565b6102ea57825f610da5565b6040513d84823e3d90fd5b8780fd5b634e487b7160e01b89526032600452602489fd5b610d29565b8880fd5b610d11565b9388918899989697989493943b15610e7b578694610e628692604051988997889687956388b7ab6360e01b875260018060a01b031660048701523060248701528d6044870152866064870152608486015260a485015260e060c485015260e48401916136cf565b03925af18015610dca57610db5575050610db091615200565b8680fd5b81610e8991612e3d565b610e9457855f610c78565b8580fd5b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec57806003193601126102ec57602060ff60025460081c166104c46040518092612c2e565b50346102ec5760203660031901126102ec576020633b9aca006001600160401b03610f3a610f3560043561436c565b6143d8565b1602604051908152f35b50346102ec5760203660031901126102ec5760043563ffffffff8116908181036102ea57610f70613d59565b8115610fc257600d805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102ec57806003193601126102ec5760206001600160401b03600d5416604051908152f35b50346102ec5760a03660031901126102ec57611012613d59565b604051611020606082612e3d565b60043565ffffffffffff811681036102ea57815236604312156103a45760405161104b606082612e3d565b80366084116102ba576024905b608482106111e557505060208201908152608435906001600160a01b03821682036102ba576040830191825265ffffffffffff835116801580156111b4575b611171575081516001600160a01b031615611162579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600254926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600255600180841b03905116600180841b0319600354161760035561115e6040518092612c98565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111611097565b602080916111f284612d9a565b815201910190611058565b634e487b7160e01b5f52604160045260245ffd5b50346102ec57806003193601126102ec576102826134ea565b50346102ec5760603660031901126102ec576004356001600160401b0381116103a4578060040161050060031983360301126102ea57602435906001600160401b0382116102ba57366023830112156102ba578160040135916001600160401b038311610910576024810190602436918560061b010111610910576112ad613d59565b6103648401936112bd6003612f42565b506112d06112cb600e6133b3565b615380565b601b548103611788575b5060ff6002541615611779576112ef83613c7f565b6001600160401b03600d5491818316918291160361176b5761131b6001600160401b03919796976134cd565b16806001600160401b031983161780600d556040519081600e908b905b600382106117485750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152806113936101c082018d36906136cf565b0390a267ffffffffffffffff60601b6113cb7f0000000000000000000000000000000000000000000000000000000000000000615183565b60601b16600163ffffffff60401b01600160a01b0319929092161717600d556101448101936084820193602483019290885b60ff811660038110156114e0576114148187613220565b359160038110156114cc578060011b92600f840154036114be5761144061143b838b6131f0565b613c7f565b9161144b818c613220565b35928d60018060801b0385168095036102ec5760ff956001958d60206114836114b7976001600160401b03600d5460601c16936131f0565b0135916001600160401b036040519661149d608089612e3d565b168652602086015260408501526060840152600e01615474565b01166113fd565b6203d6fb60ea1b8c5260048cfd5b634e487b7160e01b8c52603260045260248cfd5b5050889350878593929385936101a48601945b6114fd86866154e7565b905081101561158b57604061151c8261151689896154e7565b9061551c565b013561153461152f836115168a8a6154e7565b614718565b6003811015611577579082916001600160401b03611563602061155d6001976115168e8e6154e7565b01613c7f565b168b5260170160205260408a2055016114f3565b634e487b7160e01b8a52603260045260248afd5b508693508561159a6003612f42565b506115a86112cb600e6133b3565b601b5560405160208101906115d3816115c56104448601856142f7565b03601f198101835282612e3d565b519020601c540361172a576040516115f7816115c56101c4602083019501856142f7565b5190206116046003612f42565b506116126112cb60076133b3565b0361173957835b6003811061170f575050825b828110611638578361028260443561432a565b8061164e6116496001938686613494565b613480565b7f8237eaca8587fb219cff904e3cf0d5076245cc825eb7771d87bbb48f41a133d86040602061167e858989613494565b0135928360ff1d808501188985125f146116e2576116ba90878060a01b0383168b5260208052838b206116b2828254613cb5565b90558261552c565b858060a01b031692838952601f6020528189205460801c82519182526020820152a201611625565b6116ec81836146ad565b868060a01b0382168a5260208052611708838b2091825461309e565b90556116ba565b602061171b82846131f0565b01351561172a57600101611619565b63091e7a8560e21b8552600485fd5b63091e7a8560e21b8452600484fd5b600260808261175c9d9e9d600194876153f6565b019301910190919a999a611338565b6203d6fb60ea1b8852600488fd5b633998b4d160e11b8652600486fd5b601c555f6112da565b5060403660031901126102ec576004356001600160401b0381116103a457366023820112156103a4578060040135906001600160401b0382116102ea573660248360071b830101116102ea576117e5613fa9565b6040516117f461010082612e3d565b83815260208101908482526040810191858352606082019260608452608083019387855260a08401938885528860c082015260e0810196898852611836615251565b8815611a96576040518a8152611860810160405283526118558961344e565b978a5b8a8110156119bb57600781901b8301906024820160848301358061187c848f61343a565b52611894604461188b84613480565b95013592614271565b938a51831080156119b1575b80156119a8575b6118da575b9060019483836118be6118c795615276565b33888d516152a6565b5f198b5101908a51018a528a5201611858565b906118e483615934565b6118ed886152f4565b6118f68361436c565b946003861015611992576007600187901b01546001600160401b0316926040908f6001988f918f906001600160401b038a96816118c79b16066040031690528d60ff8316905265ffffffffffff60025460101c169065ffffffffffff6119668d61195f866159c7565b0194613cc2565b169052818082119118021890529293505094506118ac565b634e487b7160e01b5f52601260045260245ffd5b5050634e487b7160e01b8f52603260045260248ffd5b508c51156118a7565b50895183116118a0565b8b888b6119d1856119cb896152f4565b51615360565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156102ba5790839160405191631c438dc560e11b8352606483013360048501526024356024850152606060448501528151809152602060848501920190855b818110611a7d575050508391838381809403925af18015610dca57611a68575b50610443825133614068565b81611a7291612e3d565b6103a4578183611a5c565b8251845288965060209384019390920191600101611a3c565b63ade576c560e01b8a5260048afd5b50346102ec5760603660031901126102ec5760043560ff811681036103a457602435906001600160401b0382168092036102ea57604435611ae581612fec565b91611af36040519384612e3d565b818352611aff82612fec565b602084019490601f1901368637601782019160031115865b848110611b6257878688604051928392602084019060208552518091526040840192915b818110611b49575050500390f35b8251845285945060209384019390920191600101611b3b565b81611b905780611b746001928561309e565b8952846020526040892054611b89828961343a565b5201611b17565b634e487b7160e01b88526032600452602488fd5b50346102ec5760203660031901126102ec576004356001600160401b0381168091036103a4576001600160401b0360015460801c1611611be6576102826134ea565b63d974b5eb60e01b8152600490fd5b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec5760403660031901126102ec57611c54613d59565b604051611c62604082612e3d565b60043563ffffffff8116908181036102ba5782526024359081151582036102ba5761c350906020840192835210611cf25781611cec9163ffffffff7fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a30514804945116601d549160ff60201b9051151560201b169164ffffffffff19161717601d5560405191829182612e00565b0390a180f35b60016212ca5d60e11b0319835261c350600452602483fd5b50346102ec5760603660031901126102ec57611d24613d59565b61028261027d3660046133f1565b50346102ec57806003193601126102ec57602060ff600254166040519015158152f35b50346102ec57806003193601126102ec576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102ec57806003193601126102ec57611db56003612f42565b50610180610601600e6133b3565b506080366003190112611e7d57611dd8613fa9565b60643580611df9575b50611ded600433613fde565b61044360243533614068565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15611e7d576040516364eb8f6b60e11b8152915f918391829084908290611e50903360048401613356565b03925af18015611e725715611de157611e6b91505f90612e3d565b5f5f611de1565b6040513d5f823e3d90fd5b5f80fd5b34611e7d576040366003190112611e7d576004356001600160401b038116809103611e7d57611eae613efd565b60025460ff811615611f9157600154916001600160401b03831690818103611f7c575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff191660025567ffffffffffffffff60801b611f5c7f0000000000000000000000000000000000000000000000000000000000000000615183565b60801b1667ffffffffffffffff60801b1991909116176001556024355f55005b6371cf511d60e11b5f5260045260245260445ffd5b633998b4d160e11b5f5260045ffd5b34611e7d5760c0366003190112611e7d573660c411611e7d57602061039c6004613231565b34611e7d575f366003190112611e7d57602061039c613139565b34611e7d576060366003190112611e7d5736606411611e7d57612000613d59565b6001600160401b036006541663ffffffff61202761202060016003613046565b600561306e565b90549060031b1c1663ffffffff61204a61204360016003613046565b600461306e565b90549060031b1c1690821515918261221d575b505061220b5761206f60046005613114565b6001600160401b036120a07f0000000000000000000000000000000000000000000000000000000000000000615183565b166001600160401b031960065416176006556001600160401b036003116111fd576040516120cf606082612e3d565b6004815b606482106121f3578263ffffffff8151161580156121d9575b80156121bc575b80156121a6575b6121975761210a600360046130ab565b5f81815b6003811061216d575050600455604051905f825b60038210612151577fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606085a1005b60208060019263ffffffff865116815201930191019091612122565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b1916179301910161210e565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff604083015116116120fa565b5063ffffffff60408201511663ffffffff602083015116116120f3565b5063ffffffff60208201511663ffffffff825116116120ec565b6020809161220084612dae565b8152019101906120d3565b63115fd03960e31b5f5260045260245ffd5b6001600160401b03919250612264906122557f0000000000000000000000000000000000000000000000000000000000000000615183565b9381808211911802188461309e565b911610828061205d565b34611e7d575f366003190112611e7d5760405161228d61028082612e3d565b5f81525f60208201525f60408201525f60608201525f60808201525f60a08201526122b6612eef565b60c08201525f60e08201819052610100820181905261012082015260606101408201526040516060906122e98282612e3d565b8136823761016083015260405190612302606083612e3d565b60405161230f8282612e3d565b813682378252604051906123238183612e3d565b36823760208201525f60408201526101808201525f6101a0820152612346612f0f565b6101c08201526123566003612f42565b6101e08201525f6102008201525f6102208201526123746003612f42565b610240820152610260612385612fa1565b910152600254601a54600d54604051630859bc9d60e31b8152927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316929091600883901c60ff1691602086600481885afa958615611e72575f96612982575b506040516323784bad60e11b8152955f87600481895afa8015611e72575f906128e8575b610280975060405190612424606083612e3d565b65ffffffffffff6124345f613cc2565b16825265ffffffffffff6124486001613cc2565b16602083015265ffffffffffff61245f6002613cc2565b1660408301527f00000000000000000000000000000000000000000000000000000000000000009561248f612f0f565b506040519361249f606086612e3d565b6001600160401b0360025460401c1685526001600160401b0360025460801c16602086015260025460c01c604086015260018060a01b0360035416604051956124e9606088612e3d565b65ffffffffffff8b60101c1687526020870152604086015261250b6003612f42565b5061251660076133b3565b956125216003612f42565b5061252c600e6133b3565b99612535613892565b9b6125436040519e8f612e3d565b8d527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208e01526004841015612897578c60806001600160401b0360ff96948795604085015260018060a01b038116606085015260a01c1691015216151560a08c01526040516125be606082612e3d565b6001600160401b036001548181168352818160401c16602084015260801c16604082015260c08c01526001600160401b03871660e08c01526001600160401b038760601c166101008c0152166101208a015261014089015261016088015260405161262a606082612e3d565b6126346004613017565b81526126406005613017565b60208201526001600160401b0360065416604082015261018088015260038410156128975763ffffffff936101a08801526101c08701526101e086015260401c166102008401527f00000000000000000000000000000000000000000000000000000000000000001515610220840152610240830152610260820152604051906020825260018060a01b03815116602083015260018060a01b0360208201511660408301526126f760408201516060840190612c2e565b60018060a01b0360608201511660808301526001600160401b0360808201511660a083015260a0810151151560c08301526001600160401b03604060c08301518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0820151166101408301526001600160401b036101008201511661016083015260ff610120820151166101808301526101408101516108006101a0840152805180610820850152602061084085019201905f5b8181106128c9575050506101608201515f6101c085015b600382106128ab575050506001600160401b0360406101808401516127f361022087018251612c3b565b6128066020820151610280880190612c3b565b0151166102e08401526101a08201519160038310156128975761026061098d9185946103008601526128426101c0820151610320870190612c98565b6128566101e08201516103c0870190612d08565b63ffffffff61020082015116610540860152610220810151151561056086015261288a610240820151610580870190612d08565b0151610700840190612d68565b634e487b7160e01b5f52602160045260245ffd5b60208060019265ffffffffffff8651168152019301910190916127c9565b82516001600160a01b03168452602093840193909201916001016127b2565b503d805f893e6128f88189612e3d565b870196602081890312611e7d578051906001600160401b038211611e7d570187601f82011215611e7d5780519761292e89612fec565b9161293c6040519384612e3d565b89835260208084019a60051b820101918211611e7d57602001985b818a1061296a5750506102809750612410565b602080916129778c613003565b815201990198612957565b9095506020813d6020116129b8575b8161299e60209383612e3d565b81010312611e7d575160ff81168103611e7d5794866123ec565b3d9150612991565b34611e7d576040366003190112611e7d576004356001600160401b038111611e7d576129f0903690600401612bfe565b90602435906001600160401b038211611e7d57366064830111611e7d57612a3292612a196143f4565b612a21613fa9565b63ffffffff3616926004019161477a565b5f5f516020615f2f5f395f51905f525d612a4b5f61432a565b005b34611e7d575f366003190112611e7d57610320612a68612e72565b6104c46040518092612bd7565b34611e7d57610340366003190112611e7d573661032411611e7d577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03163303612bc457612acc60016002612e1e565b612adb610324355f60146145f4565b6004610e1042045f5b6019811080612bba575b15612bad576019811015612b9a578060051b8301612b0c8284613cb5565b5f526016602052803560405f20556019821015612b8757612b2d903561501b565b6001600160401b0380601554169116016001600160401b038111612b7457906001600160401b03612b6f92166001600160401b03196015541617601555613711565b612ae4565b601184634e487b7160e01b5f525260245ffd5b603284634e487b7160e01b5f525260245ffd5b603283634e487b7160e01b5f525260245ffd5b612bb5614f5d565b601e55005b5081811115612aee565b63ff0418ed60e01b5f523360045260245ffd5b905f905b60198210612be857505050565b6020806001928551815201930191019091612bdb565b9181601f84011215611e7d578235916001600160401b038311611e7d576020808501948460051b010111611e7d57565b9060048210156128975752565b905f905b60038210612c4c57505050565b60208060019263ffffffff865116815201930191019091612c3f565b905f905b60038210612c7957505050565b6020806001926001600160401b03865116815201930191019091612c6c565b60809065ffffffffffff8151168352612cb960208201516020850190612c68565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b60038210612d1957505050565b6020608082612d2b6001948751612ccb565b01930191019091612d0c565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c06040612d9893612d7c848251612d37565b612d8e60208201516060860190612c68565b0151910190612c68565b565b35906001600160401b0382168203611e7d57565b359063ffffffff82168203611e7d57565b9181601f84011215611e7d578235916001600160401b038311611e7d5760208381860195010111611e7d57565b35906001600160a01b0382168203611e7d57565b919091602080604083019463ffffffff815116845201511515910152565b9060048110156128975761ff0082549160081b169061ff001916179055565b90601f801991011681019081106001600160401b038211176111fd57604052565b6001600160401b0381116111fd5760051b90565b6040516103209190612e848382612e3d565b829036903760405191612e978184612e3d565b368337610e104204915f5b6019811080612ee5575b15612ee05780612ebf612edb9286613cb5565b5f52601660205260405f2054612ed58285613ca4565b52613711565b612ea2565b509150565b5083811115612eac565b60405190612efe606083612e3d565b5f6040838281528260208201520152565b60405190612f1e606083612e3d565b5f8252604051606083612f318284612e3d565b5f9260409236823760208201520152565b90612f4c82612e5e565b612f596040519182612e3d565b612f638193612e5e565b905f5b828110612f7257505050565b602090604051612f83608082612e3d565b5f81525f838201525f60408201525f60608201528184015201612f66565b60405190612fb0606083612e3d565b81612fb9612eef565b8152604051606090612fcb8282612e3d565b81368237602083015260405191612fe28284612e3d565b6040913684370152565b6001600160401b0381116111fd5760051b60200190565b51906001600160a01b0382168203611e7d57565b9063ffffffff60405192548181168452818160201c16602085015260401c166040830152612d98606083612e3d565b9060ff8091169116039060ff821161305a57565b634e487b7160e01b5f52601160045260245ffd5b919091600383101561308a57601c908360031c019260021b1690565b634e487b7160e01b5f52603260045260245ffd5b9190820180921161305a57565b600160401b82116111fd57600382106130c2575050565b601c6007830160031c8092019260021b16806130f9575b50600103905f5b8281106130ec57505050565b5f828201556001016130e0565b5f198301908154905f199060200360031b1c1690555f6130d9565b90808214613135576131276003836130ab565b546001600160601b03169055565b5050565b6131ed6001600160401b03600d5416601a546131556003612f42565b5061316861316360076133b3565b613e01565b6131726003612f42565b50613180613163600e6133b3565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c081526131e860e082612e3d565b613e43565b90565b90600381101561308a5760061b0190565b602080916001600160401b0361321682612d9a565b1684520135910152565b90600381101561308a5760051b0190565b6040519160606132418185612e3d565b3684375f5b60ff811660038110156132bf5760ff91816132b7613266600194886131f0565b60405161329e60208201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af84526040830190613201565b606081526132ad608082612e3d565b5190209188613220565b520116613246565b505090506001600160401b03600d54166040516020810190815f905b600382106133405750506131ed939450606081526132fa608082612e3d565b519020604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf598602084015260408301526060820152606081526131e8608082612e3d565b60208060019289518152019701910190956132db565b6001600160a01b039091168152602081019190915260400190565b90604051613380608082612e3d565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b90604051916133c3606084612e3d565b5f835b600382106133d357505050565b600260206001926133e386613371565b8152019301910190916133c6565b9190826060910312611e7d5760405161340b606082612e3d565b604061343581839561341c81612d9a565b855261342a60208201612d9a565b602086015201612dae565b910152565b805182101561308a5760209160051b010190565b9061345882612fec565b6134656040519182612e3d565b8281528092613476601f1991612fec565b0190602036910137565b356001600160a01b0381168103611e7d5790565b919081101561308a5760061b0190565b8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055565b6001600160401b03166001600160401b03811461305a5760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115611e72575f91613694575b5015908161361e575b5061360b57600160025460ff8116156135b9575b60ff1916176002556001546001600160401b0361357a8183166134cd565b1680916001600160401b031916176001556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b6135e27f0000000000000000000000000000000000000000000000000000000000000000615183565b8254600160401b600160801b03191660409190911b600160401b600160801b031617825561355c565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa908115611e72575f9161365a575b506001600160a01b03163314155f613548565b90506020813d60201161368c575b8161367560209383612e3d565b81010312611e7d5761368690613003565b5f613647565b3d9150613668565b90506020813d6020116136c7575b816136af60209383612e3d565b81010312611e7d57518015158103611e7d575f61353f565b3d91506136a2565b908060209392818452848401375f828201840152601f01601f1916010190565b9067ffffffffffffff0082549160081b169067ffffffffffffff001916179055565b5f19811461305a5760010190565b6001600160a01b03165f818152601f602052604090205490919060ff81168015613861575b8015613848575b613823575060405163d283e75f60e01b815260048101929092526060826024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115611e72575f5f935f936137ae575b50929190565b92505091506060813d60601161381b575b816137cc60609383612e3d565b81010312611e7d578051916001600160801b0383168303611e7d5760208201519166ffffffffffffff83168303611e7d5760400151926001600160401b0384168403611e7d579192915f6137a8565b3d91506137bf565b8091925060801c916001600160401b0366ffffffffffffff8360081c169260401c1690565b5060ff60025460081c166004811015612897571561374b565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031615613744565b61389a612fa1565b906040516138a9606082612e3d565b63ffffffff6014546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff81166003811015613944578161391b6001600160401b0361393960019461392161391460ff9860146144d5565b959061501b565b9461501b565b88519084613930848d51613220565b91169052613220565b9116905201166138e5565b50505050565b601a549160ff5f9360e01c1615613ad3575b5050601a546001600160a01b03169161397430614ed1565b8291815b82151580613ac9575b156139a75761399b81848060019410911802841887614539565b80930393019291613978565b509350905060ff601a54918160e01b90151560e01b168160e01b1983161780601a5560e01c16613135577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690813b156102ea5760405163dbbb415560e01b81526001600160a01b0390911660048201529082908290602490829084905af18015610dca57908291613ab4575b5050613a486014615063565b601a549091506001600160a01b0316613a5f612e72565b90803b156102ba57610344849283613a8c936040519687958694626760e160e01b86526004860190612bd7565b6103248401525af18015610dca57613aa2575050565b613aad828092612e3d565b6102ec5750565b81613abe91612e3d565b6102ec57805f613a3c565b5060648410613981565b613adb613efd565b613ae36143f4565b60ff60025460081c1660048110156128975760028103613bc257507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690613b31613139565b91803b15611e7d57613b5c935f93604051958694859384936312c572c160e11b85526004850161504c565b03915afa8015611e7257613baf575b50613b7860036002612e1e565b601a546001600160a01b03167fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628280a25f8061395c565b613bbb91505f90612e3d565b5f5f613b6b565b6396fe8cdd60e01b5f5260048110156128975760045260245ffd5b60406131ed926060613bee82613480565b83517f976857ff3549736639259533761402dafca1262c63e75a156fcd6018f94aa3eb60208201526001600160a01b03918216818601529490613c3082612dec565b16828601526020810135608086015263ffffffff613c4f858301612dae565b1660a0860152013560c0840152602081013560e0840152013561010082015261010081526131e861012082612e3d565b356001600160401b0381168103611e7d5790565b3563ffffffff81168103611e7d5790565b90601981101561308a5760051b0190565b9190820391821161305a57565b60ff1680613cef57507f000000000000000000000000000000000000000000000000000000000000000090565b600103613d1a577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b0381116111fd57601f01601f191660200190565b613d61615154565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316613d9436613d3e565b613da16040519182612e3d565b3681526020810190365f83375f6020368301015251902090803b15611e7d5760405163967fee2960e01b8152915f918391829084908290613de6903360048401613356565b03925af18015611e7257613df75750565b5f612d9891612e3d565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152613e3d608082612e3d565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a08152613ed860c082612e3d565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115611e72575f91613f6f575b506001600160a01b03163303613f5c57565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613fa1575b81613f8a60209383612e3d565b81010312611e7d57613f9b90613003565b5f613f4a565b3d9150613f7d565b5f516020615f2f5f395f51905f525c613fcf5760015f516020615f2f5f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b61406591613feb81613480565b91602082013592614060613ffe84614271565b91614007615251565b61401086615934565b61401981615276565b6140228661436c565b92614043633b9aca006001600160401b0361403c876143d8565b1602615360565b866060604051975f895260c08901604052013592866001896152a6565b615b8d565b50565b919061407330614ed1565b6040516323b872dd60e01b5f9081526001600160a01b039586166004523060245260448490527f00000000000000000000000000000000000000000000000000000000000000009095169460209060648180895af19060015f5114821615614100575b6040525f606052156140ed57612d98929350615200565b83635274afe760e01b5f5260045260245ffd5b90600181151661411857853b15153d151616906140d6565b503d5f823e3d90fd5b6020810161413d6001600160401b03825116600a810490613cb5565b65ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168091106142545782516001600160401b0316600581614191916001600160401b038094160490615231565b161061425457604082019163ffffffff83511615614245577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da926060926141da5f8060146145f4565b825160148054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b16178155614235905f9081906145f4565b6142426040518092612d37565ba1565b638d441a4760e01b5f5260045ffd5b6001600160401b038251166309e74dbb60e01b5f5260045260245ffd5b60400163ffffffff61428282613c93565b1661038481106142bd575b42017f00000000000000000000000000000000000000000000000000000000000000000164ffffffffff16919050565b6142d0575064ffffffffff610e1061428d565b6142de63ffffffff91613c93565b6385884ce360e01b5f521660045261038460245260445ffd5b919060c08301925f905b6003821061430e57505050565b6040808261431e60019487613201565b01930191019091614301565b61433330614ed1565b90601e54614341828261309e565b831061434c57505050565b906143569161309e565b9063f86ca76360e01b5f5260045260245260445ffd5b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff1681116143a057505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16106143d357600190565b600290565b6001600160401b0390613fc060025460401c9160061b161c1690565b60ff6002541661440657612d98615154565b63a792dfa360e01b5f5260045ffd5b80546001600160801b031660809290921b6001600160801b031916919091179055565b6131ed66ffffffffffffff6144c56001600160401b036144bd61445a8661371f565b929195906040519861446d60808b612e3d565b60018a528260208b01921682528560408b019516855260608a019760018060801b0316885260018060a01b03165f52601f60205260405f209851151560ff80198b541691161789555116876136ef565b5116846134a4565b516001600160801b031682614415565b91906144e083615063565b909354936001600160401b038086169560401c169460ff819416614512575b5082039084039181111502928111150290565b61453191935061452690600a810490613cb5565b94600a810490613cb5565b93915f6144ff565b600182116145d65760405163a9059cbb60e01b5f9081526001600160a01b0392831660045260248490527f00000000000000000000000000000000000000000000000000000000000000009092169160209060448180865af19060015f51148216156145be575b604052156145ac575090565b635274afe760e01b5f5260045260245ffd5b90600181151661411857823b15153d151616906145a0565b906145e25a8284615566565b6145ef5760011c90614539565b905090565b8161466261465c6146406002959661461d61461861461188615063565b979061309e565b61501b565b946001600160401b036001880196166001600160401b031987541617865561309e565b6001600160401b03855460401c1690818082109118021861501b565b826134a4565b61466b4261501b565b8154906001600160401b0360801b9060801b16906001600160401b0360801b1916179055610e1042045f52016020526146a960405f2091825461309e565b9055565b906146c06146ba826155c9565b92614438565b80546001600160801b0393841660809190911c0392831161305a576146f0926146e891614415565b601e54613cb5565b601e55565b90600381101561308a5760051b81013590603e1981360301821215611e7d570190565b3560ff81168103611e7d5790565b919081101561308a5760051b8101359060de1981360301821215611e7d570190565b903590601e1981360301821215611e7d57018035906001600160401b038211611e7d57602001918136038313611e7d57565b939290927f0000000000000000000000000000000000000000000000000000000000000000614e4a575b8315614e3b577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165f5b858110614dbb57505060405160606147ee8183612e3d565b5f5b818110614d8b5750505f5b60ff811687600382101561486b5791614864878761485c85614853614849828f8161483e60ff9d614843938f60019f61152f614837918f6146f5565b1691614726565b6131f0565b966146f5565b6020810190614748565b9290918a613220565b5193866155fa565b01166147fb565b5050509493925090505f925f60a0525f60a0525b600360ff60a051161015614bed5761489c60ff60a0511686613220565b51945f600360a05110156080525b602087015180821015614bcc57816148c191613cb5565b9060805161308a5760a05160011b600e01546001600160401b03906148ea90603f166040615231565b16918280821091180288519260408a01516149078383188561309e565b5f19810190811161305a5761491b9161343a565b51603484028501905f60805261493860a05160011b600e01613371565b9084841860348686180204603414858514171561305a5761495d603486861802613d3e565b9661496b6040519889612e3d565b84861860340280895261497d90613d3e565b6020890190601f19013682378851916034890201905e815160c0526001600160401b0360c051169160018060801b03602082015116938394935f60805266ffffffffffffff60c05160081c165f5260a05160170160205260405f2054905b80898918018710614af257505081516001600160401b0316989050614aed98614ae6956001600160401b0393614a8293614a7c937f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc908790604090821604600160a01b805c905f905d614a516040518097612ccb565b608086015260c060a0860152169280614a7460ff60a051169460c0830190615b69565b0390a361501b565b936155c9565b614aab7f0000000000000000000000000000000000000000000000000000000000000000615183565b908260405195614abc608088612e3d565b16855260018060801b0316602085015216604083015260608201525f60a05160011b600e01615474565b189061309e565b6148aa565b909194956001019560ff87168015614bae575b60018481921c1614614b4b57603490602987015160d01c0195601581015160601c5c80614b37575b505b0191906149db565b614b4590828a60a051615da8565b5f614b2d565b94614b5587615d8f565b83516034919060406001600160401b039182160490614b738a61501b565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff60a0511692a3614b2f565b600888901c5f90815260a05160170160205260409020549350614b05565b509094614bda92965061309e565b60a0805160010160ff169052929361487f565b91939290928115614d1d57507f0000000000000000000000000000000000000000000000000000000000000000907f0000000000000000000000000000000000000000000000000000000000000000614d08575b50614c4b57509050565b5f5b60ff81166003811015614d0157614c658260146144d5565b65ffffffffffff614c7585613cc2565b1691818082109118021810614cf6575f5b858110614c9c575050600160ff915b0116614c4d565b614cae61143b8361483e848a89614726565b600384101561308a576001600160401b03808560011b600e015416911690818110614cdd575050600101614c86565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91614c95565b5050509050565b9050637fffffff600d5460411c16115f614c41565b5f5b60ff81166003811015614d7c576060614d388285613220565b510151614d4b575060010160ff16614d1f565b90600381101561308a576001600160401b039060011b600e015416906330283d7560e11b5f5260045260245260445ffd5b63f2ce93c560e01b5f5260045ffd5b602090604051614d9c608082612e3d565b5f81525f83820152606060408201525f606082015281850152016147f0565b614dce614dc982888a614726565b613231565b90614de7614ddd82898b614726565b60c0810190614748565b9290843b15611e7d575f91614e1060405195869384936312c572c160e11b85526004850161504c565b0381865afa918215611e7257600192614e2b575b50016147d6565b5f614e3591612e3d565b5f614e24565b6326190c7560e11b5f5260045ffd5b600d547f00000000000000000000000000000000000000000000000000000000000000006001600160401b03614e7f82615183565b166001600160401b038360a01c1614614ec257600160a01b600160e01b0390614ea790615183565b60a01b16906001600160401b0360a01b191617600d556147a4565b634bf6f02560e11b5f5260045ffd5b6040516370a0823160e01b81526001600160a01b03918216600482015290602090829060249082907f0000000000000000000000000000000000000000000000000000000000000000165afa908115611e72575f91614f2e575090565b90506020813d602011614f55575b81614f4960209383612e3d565b81010312611e7d575190565b3d9150614f3c565b60405163e7fa9f7d60e01b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115611e72575f91614f2e575090565b814710615004575f808093819382614fc481613d3e565b614fd16040519182612e3d565b526001600160a01b03165af115614fe457565b3d15614ff5576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b6001600160401b038111615035576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6040906131ed9492815281602082015201916136cf565b6001810154906001600160401b038260801c16926150818442613cb5565b82546001600160401b038160401c169182810292818404149015171561305a5760801c63ffffffff1690811561197e57046001600160401b038460401c16908103908111150290610e1080420495049360196150dd8688613cb5565b1015615149579394600293909301936001600160401b03165b8584118061513e575b156151365760181984019084821161305a57615126915f528560205260405f205490613cb5565b92801561305a575f1901926150f6565b945091509150565b5060198410156150ff565b5092509250505f9190565b60ff60025460081c16600481101561289757600181141580615178575b613bc25750565b506002811415615171565b156151f35760405163a3b1b31d60e01b815260208160048160645afa8015611e72575f906151ba575b6001600160401b0391501690565b506020813d6020116151eb575b816151d460209383612e3d565b81010312611e7d576001600160401b0390516151ac565b3d91506151c7565b6001600160401b03431690565b61520930614ed1565b908103908111150281810361521c575050565b630ffb20d760e11b5f5260045260245260445ffd5b906001600160401b03809116911603906001600160401b03821161305a57565b60025460ff81166144065760081c60ff1660048110156128975760018103613bc25750565b61527f81615a33565b6152865750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b95946054949293918751880194600160581b600160f81b039060581b169060f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b6060810160548151510491821561535b575f9260ff8251169083519161532c60a085019182519460c087019586519003913390615b8d565b505192633b9aca0060e08201926001600160401b0361535060ff86519551166143d8565b160202019052525152565b505050565b80340361536a5750565b6323b18f5f60e01b5f523460045260245260445ffd5b6001600160401b038151511690606081510151906020810190604060606001600160401b03845151169351015191019060606001600160401b03835151169251015192604051946020860196875260408601526060850152608084015260a083015260c082015260c08152613e3d60e082612e3d565b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b91906154d4578051825467ffffffffffffffff19166001600160401b039190911617825560208101516001916060916154b6906001600160801b031685615428565b6154cd6001600160401b0360408301511685615451565b0151910155565b634e487b7160e01b5f525f60045260245ffd5b903590601e1981360301821215611e7d57018035906001600160401b038211611e7d57602001916060820236038313611e7d57565b919081101561308a576060020190565b906155396146ba826155c9565b805460801c6001600160801b039384160192831161305a576146f09261555e91614415565b601e5461309e565b60405163a9059cbb60e01b81526001600160a01b03909116600482015260248101919091526020915f9160449183907f000000000000000000000000000000000000000000000000000000000000000090f160015f5114601f3d11163d15171690565b6001600160801b0381116155e3576001600160801b031690565b6306dfcc6560e41b5f52608060045260245260445ffd5b9390929192600385101561308a578460011b9261561c8185600e015496615cef565b9591959290921561591b5750811580156158f7575b6158ed576001600160401b0361565181881661564c86613c7f565b615231565b16948286118060608b01526158e257603461566e87600f95613cb5565b020180895291015461567f8561344e565b9160405160348702820192602085019260208301915b8582106158c5575050505050508060408801525f1984019084821161305a576020916156c09161343a565b51910135036158af579063ffffffff6156ef92959395169081808210911802186001600160401b03851661309e565b93815191856001600160401b0386169561570a8660146144d5565b81988198615717816159c7565b65ffffffffffff61572783613cc2565b169a66ffffffffffffff8760081c165f5282601701602052600160405f2054945b019d8e116158895760298b015160d01c908b5160f81c6002811490811561587e575b50158015615874575b801561586b575b61583e5760ff8f9e9f168015615822575b60018681921c1614615814578082118f811561580a575b506157d45781600192603492039f039b601581015160601c805c602983015160d01c01905d5b019a9c90889e91615748565b93505050506020985061343597506158009394506001600160401b039599969a915b03910360146145f4565b16905f1901613cb5565b905082118f6157a2565b9d9a600191506034906157c8565b60088f901c5f908152601786016020526040902054955061578b565b6001600160401b038f60ff615853879261501b565b916379dd2e9b60e11b5f52166004521660245260445ffd5b508c821161577a565b5082821115615773565b60039150145f61576a565b925050506020985061343597506158009394506001600160401b039599919a969a6157f6565b60ff8463ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e6020603460548520928387520194019390615695565b505050505050505050565b5050505050505050565b506001600160401b0386166001600160401b0361591385613c7f565b161115615631565b60ff886306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60025460101c16908181108015615996575b615955575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016811161594d565b60ff16806159d457505f90565b600103615a075765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f000000000000000000000000000000000000000000000000000000000000000016615a6d57505f90565b8015908115615b5f575b8115615b2c575b8115615af9575b8115615ac6575b8115615a96575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a8c565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a85565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a7e565b3081149150615a77565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90939293600382101561308a578160011b9081600701908154966001600160401b038816976001600160401b0360401692831561197e57600896615c96946001600160401b038c1604917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b0360405193615c10858c6153f6565b60a0608086015260018060a01b0316951693169180615c338d60a0830190615b69565b0390a4615c7b6001600160401b03615c6a7f0000000000000000000000000000000000000000000000000000000000000000615183565b9a8160548b51041601169985615451565b6001600160801b0391821660409190911c8216011682615428565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b828410615cd5575050505055565b909192948252603485825e60548083209501929190615cc7565b9091821580159081615d75575b50615d6b5760405192820183805b828510615d2757603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015615d4e5780828092873701935b018490615d0a565b601b90826033198701875e601a6001820160158801370193615d46565b5f92508291508190565b905061308a576001600160f81b031982358116145f615cfc565b60406001915f1990081b600160a01b5c17600160a01b5d565b9192906029601585015160601c94015160d01c91615dc68186615ed9565b615ed05780615dd6848093613cb5565b865d141580615ec0575b6139445760ff601d5460201c1680615eae575b615e75575b615e02828561552c565b615e0b81615d8f565b6001600160401b035f19615e1e8361501b565b604093929101166001600160401b03604092615e617fb480212e12ceea5f4ebaf7a968459ea8e4bf0e632b814735158f3fba9c1883d3958360ff9516049161501b565b9582855197168752602087015216941692a4565b81615e7f30614ed1565b108015615e9b575b15615df8576338db6bf160e21b5f5260045ffd5b50615ea85a600130615566565b15615e87565b50615eba5a8330615566565b15615df3565b50615ecb8285615ed9565b615de0565b505050505f905d565b90601d549063ffffffff821691643fffffffc05a9160061b168381046040148415171561305a57603f900490612710820180921161305a5710615f1f576131ed92615566565b632eea15db60e11b5f5260045ffdfe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f0060a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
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
// Solidity: function backing() view returns(uint256)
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
// Solidity: function backing() view returns(uint256)
func (vault *Vault) TryPackBacking() ([]byte, error) {
	return vault.abi.Pack("backing")
}

// UnpackBacking is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc9503fe2.
//
// Solidity: function backing() view returns(uint256)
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

// PackDebtPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9a184ca.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) PackDebtPayments() []byte {
	enc, err := vault.abi.Pack("debtPayments")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDebtPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9a184ca.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) TryPackDebtPayments() ([]byte, error) {
	return vault.abi.Pack("debtPayments")
}

// UnpackDebtPayments is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf9a184ca.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) UnpackDebtPayments(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("debtPayments", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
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
// the contract method with ID 0x7d27e91d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,int256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) PackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) []byte {
	enc, err := vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7d27e91d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,int256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) TryPackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) ([]byte, error) {
	return vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x34cab0a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId, bytes32 otherPause) returns()
func (vault *Vault) PackResume(pauseId uint64, otherPause [32]byte) []byte {
	enc, err := vault.abi.Pack("resume", pauseId, otherPause)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x34cab0a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId, bytes32 otherPause) returns()
func (vault *Vault) TryPackResume(pauseId uint64, otherPause [32]byte) ([]byte, error) {
	return vault.abi.Pack("resume", pauseId, otherPause)
}

// PackResumedWith is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ebc012.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resumedWith() view returns(bytes32)
func (vault *Vault) PackResumedWith() []byte {
	enc, err := vault.abi.Pack("resumedWith")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResumedWith is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2ebc012.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resumedWith() view returns(bytes32)
func (vault *Vault) TryPackResumedWith() ([]byte, error) {
	return vault.abi.Pack("resumedWith")
}

// UnpackResumedWith is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc2ebc012.
//
// Solidity: function resumedWith() view returns(bytes32)
func (vault *Vault) UnpackResumedWith(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("resumedWith", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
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
	Serial         *big.Int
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
// Solidity: event DebtPaid(address indexed creditor, uint256 amount, uint128 remaining, uint56 indexed payment, uint64 previousPaidAt, uint256 indexed serial)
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
	Creditor  common.Address
	Amount    *big.Int
	Remaining *big.Int
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultDebtVoidedEventName = "DebtVoided"

// ContractEventName returns the user-defined event name.
func (VaultDebtVoided) ContractEventName() string {
	return VaultDebtVoidedEventName
}

// UnpackDebtVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtVoided(address indexed creditor, int256 amount, uint128 remaining)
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
	if bytes.Equal(raw[:4], vault.abi.Errors["FalseBasis"].ID.Bytes()[:4]) {
		return vault.UnpackFalseBasisError(raw[4:])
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

// VaultFalseBasis represents a FalseBasis error raised by the Vault contract.
type VaultFalseBasis struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FalseBasis()
func VaultFalseBasisErrorID() common.Hash {
	return common.HexToHash("0x2479ea14512296832a9049203d48e912a23f596a2060a168043f411a2797687d")
}

// UnpackFalseBasisError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FalseBasis()
func (vault *Vault) UnpackFalseBasisError(raw []byte) (*VaultFalseBasis, error) {
	out := new(VaultFalseBasis)
	if err := vault.abi.UnpackIntoInterface(out, "FalseBasis", raw); err != nil {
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

